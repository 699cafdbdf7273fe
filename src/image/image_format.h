// The encoding of the base image: header | inode table | directories | data | checksums.
//
// Invariants:
// 1. Offsets are relative to the start of the image, so the image is position-independent.
// 2. The header, each inode and each directory bucket has a checksum, which is verified at each
//    use. So has each block of the data, unless `data_checksum_offset` is 0.
// 3. A directory has a greater inode number than its parent, so directories form no cycle.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "format/records.h"
#include "poolfs/types.h"

namespace poolfs {

inline constexpr std::array<char, 8> kImageMagic = {'p', 'o', 'o', 'l', 'i', 'm', 'g', '\n'};
inline constexpr uint32_t kImageVersion = 1;
inline constexpr uint64_t kMaxImageInodeCount = kFirstOverlaySerialNumber - 1;

struct ImageHeader {
  std::array<char, 8> magic = kImageMagic;
  uint32_t version = kImageVersion;
  uint32_t inode_count = 0;
  uint64_t data_offset = 0;  // Also the end of the directories.
  uint64_t size = 0;
  // Of one uint32_t for each kBlockSize bytes of the data, which end here. 0 if there are none.
  uint64_t data_checksum_offset = 0;
  std::array<uint32_t, 5> reserved{};
  uint32_t checksum = 0;

  uint64_t get_data_end() const { return data_checksum_offset != 0 ? data_checksum_offset : size; }
};
static_assert(sizeof(ImageHeader) == 64 && offsetof(ImageHeader, version) == 8 &&
              offsetof(ImageHeader, data_offset) == 16 && offsetof(ImageHeader, checksum) == 60);

inline constexpr uint32_t kImageInodeSealed = 1;
inline constexpr uint32_t kImageInodePinned = 2;
// A sealed symbolic link resolves through this directory, or through one below it. It cannot be
// renamed or removed, but unlike a pinned one it can get another owner or mode.
inline constexpr uint32_t kImageInodeTraversed = 4;

struct ImageInodeRecord {
  uint32_t mode = 0;
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;    // The byte count at `offset`.
  uint64_t offset = 0;  // Of the content, the link target or the directory.
  uint64_t device = 0;
  Timestamp modify_time = 0;
  uint32_t parent = 0;       // Of a directory.
  uint32_t entry_count = 0;  // Of a directory.
  uint32_t flags = 0;
  uint32_t checksum = 0;
};
static_assert(sizeof(ImageInodeRecord) == 64 && offsetof(ImageInodeRecord, size) == 16 &&
              offsetof(ImageInodeRecord, modify_time) == 40 &&
              offsetof(ImageInodeRecord, parent) == 48 &&
              offsetof(ImageInodeRecord, checksum) == 60);

// A directory is a hash table: one ImageBucket per bucket, a last one that marks the end, and then
// the entries of each bucket in turn.
struct ImageBucket {
  uint32_t offset = 0;    // Of its first entry, from the start of the directory.
  uint32_t checksum = 0;  // Of its entries.
};
static_assert(sizeof(ImageBucket) == 8 && offsetof(ImageBucket, checksum) == 4);

// Followed by the name, without a terminator or padding.
struct [[gnu::packed]] ImageEntryHeader {
  uint32_t inode = 0;
  uint8_t type = 0;  // The S_IFMT bits of the mode, shifted right by kTypeShift.
  uint8_t name_length = 0;
};
static_assert(sizeof(ImageEntryHeader) == 6 && offsetof(ImageEntryHeader, type) == 4);

// Also the end of the inode table, for the inode number after the last.
constexpr uint64_t get_image_inode_offset(uint64_t inode) {
  return sizeof(ImageHeader) + (inode - 1) * sizeof(ImageInodeRecord);
}

// Two entries per bucket on average, which is about one cache line.
constexpr uint64_t get_image_bucket_count(uint64_t entry_count) { return entry_count / 2 + 1; }

constexpr uint64_t get_image_index_size(uint64_t entry_count) {
  return (get_image_bucket_count(entry_count) + 1) * sizeof(ImageBucket);
}

uint64_t get_image_bucket_index(std::string_view name, uint64_t entry_count);

// The seed identifies the position of the bytes, so a misplaced copy fails the comparison.
uint32_t compute_image_checksum(std::span<const std::byte> bytes, uint64_t seed);

// Returns the checksum of each block of `data`, which starts at block `first_block` of the data.
std::vector<uint32_t> compute_image_data_checksums(std::span<const std::byte> data,
                                                   uint64_t first_block);

// For a struct whose last field is its checksum.
template <typename Record>
uint32_t compute_image_record_checksum(const Record& record, uint64_t seed) {
  return compute_image_checksum(
      std::as_bytes(std::span(&record, 1)).first(offsetof(Record, checksum)), seed);
}

bool is_valid_image_name(std::string_view name);
bool is_valid_image_file_type(uint32_t type);

}  // namespace poolfs
