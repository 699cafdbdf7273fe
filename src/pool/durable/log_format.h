// The files of a durable server. See docs/operations/durability.md.
//
// The *log* has two header blocks, and then a ring of *groups*. A *position* is a byte offset in
// the unbounded sequence of groups. A group starts at a block, and has a GroupHeader and any number
// of {EntryHeader, bytes}. The *image* is the pool's file.
//
// While the image needs its log, its dirty flag has the log's ID as its tag, and both of its
// generations are *stamps*: positions, in blocks.
//
// Invariants:
// 1. A group is written only after the previous group is synchronized.
// 2. The image receives only changes that are in a synchronized group.
// 3. The image has every change before the stamp of its flag, and none from the stamp of its
//    trailer on. A sequential copy keeps both properties, except for the second in the blocks that
//    a growth has added after the trailer, for which see PageSumsFile::check_added_blocks(). After
//    a power loss, the first one holds for the header's tail, which is at most that stamp.
// 4. A server with the only current copy confirms a group only after a *commit mark*, an empty
// group
//    that follows it. So damage to a confirmed group does not look like an interrupted write.
#pragma once

#include <array>
#include <vector>

#include "pool/durable/disk_file.h"
#include "pool/pool.h"

namespace poolfs {

inline constexpr uint64_t kLogBlockSize = kDiskBlockSize;
inline constexpr uint64_t kLogHeaderCount = 2;
inline constexpr uint64_t kRingOffset = kLogHeaderCount * kLogBlockSize;
// An entry's address is an offset in the image, or this plus an offset in the page sums.
inline constexpr uint64_t kSumsAddress = uint64_t{1} << 62;

struct alignas(kLogBlockSize) LogBlock {
  std::array<std::byte, kLogBlockSize> bytes;
};
using LogBlocks = std::vector<LogBlock>;

struct LogHeader {
  uint64_t checksum = 0;
  uint64_t version = 1;
  uint64_t log_id = 0;
  uint64_t seed = 0;      // Of the checksums of groups. It is random, so file data imitates none.
  uint64_t capacity = 0;  // Of the ring, in bytes.
  uint64_t tail = 0;      // The position at which a replay begins.
};
static_assert(sizeof(LogHeader) == 48 && offsetof(LogHeader, tail) == 40);

struct GroupHeader {
  uint64_t checksum = 0;
  uint64_t position = 0;
  uint64_t size = 0;  // With this header, and without the padding.
};
static_assert(sizeof(GroupHeader) == 24 && offsetof(GroupHeader, size) == 16);

struct EntryHeader {
  uint64_t address = 0;
  uint64_t size = 0;
};
static_assert(sizeof(EntryHeader) == 16);

// `group` has the size in its header.
uint64_t compute_group_checksum(std::span<const std::byte> group, uint64_t seed);

class DurableFiles {
 public:
  // `sums` is null unless the image is a replica.
  static Result<DurableFiles> attach_files(std::unique_ptr<DiskFile> image,
                                           std::unique_ptr<DiskFile> log,
                                           std::unique_ptr<DiskFile> sums);

  DiskFile& get_log() const { return *log_; }
  // Returns the valid header of `log_id` with the latest tail, or fails with EUCLEAN.
  Result<LogHeader> read_header(uint64_t log_id) const;
  // Writes and synchronizes one block after the other, so that either may be torn or lost.
  Result<void> write_header(LogHeader header) const;

  Result<Word> read_flag() const;
  Result<void> write_flag(uint64_t position, uint64_t log_id) const;
  // Returns 0 for an image without a trailer. Fails with EUCLEAN if the trailer is missing.
  Result<uint64_t> read_trailer_position() const;
  Result<void> write_trailer(uint64_t position) const;
  // True for a grown replica whose content was overwritten by a copy from before a later
  // checkpoint.
  Result<bool> has_had_later_trailer() const;

  // Fails with ENODATA if the image has fewer than `min_size` bytes.
  Result<void> check_image_size(uint64_t min_size) const;
  // Omits the flag and the trailer. Does not extend the image, which would hide a truncation.
  Result<void> write_content(uint64_t address, std::span<const std::byte> bytes) const;
  // Reads the image from the drive, like read_available_blocks().
  Result<std::vector<uint64_t>> read_stored_content(uint64_t address,
                                                    std::span<std::byte> output) const;
  // Compares two versions of the image's bytes at `address`, except for the flag and the trailer.
  bool is_same_content(uint64_t address, std::span<std::byte> stored,
                       std::span<const std::byte> current) const;
  // Only of the image.
  bool has_unreadable_content(uint64_t address, uint64_t size) const;
  Result<void> write_back_content() const;
  Result<void> sync_content() const;
  // The image has every change before `end_position`. Makes it independent of the log.
  Result<void> detach_log(uint64_t end_position) const;

 private:
  DurableFiles() = default;

  std::unique_ptr<DiskFile> image_;
  std::unique_ptr<DiskFile> log_;
  std::unique_ptr<DiskFile> sums_;
  Word trailer_reference_;
};

}  // namespace poolfs
