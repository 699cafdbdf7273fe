// The record and the inode numbers of an attached image: a sealed tree in the format of the base
// image, which is stored in an immutable file of the pool. See fs/images/image_attachment.h.
#pragma once

#include "format/records.h"

namespace poolfs {

inline constexpr RecordKind kImageRecordKind{0x06};
inline constexpr RecordKind kImageHolderRecordKind{0x07};

// The number of an inode is {image index: 30, inode in the image: 30}. Index 0 is the base image.
inline constexpr unsigned kImageInodeBits = 30;
inline constexpr uint32_t kMaxImageIndex = make_mask(kImageInodeBits);
// The serial numbers from here on belong to attached images.
inline constexpr uint32_t kFirstImageSerialNumber = 3 * kFirstOverlaySerialNumber;

// Returns 0 unless `inode` belongs to an attached image.
constexpr uint32_t get_image_index(InodeNumber inode) {
  return is_base_inode(inode) ? static_cast<uint32_t>(to_integer(inode) >> kImageInodeBits) : 0;
}
constexpr InodeNumber get_number_in_image(InodeNumber inode) {
  return InodeNumber{extract_bits(to_integer(inode), 0, kImageInodeBits)};
}

// {last index: 32, first index: 32}. The records form a list, with the latest image first.
struct ImageListWord {
  uint32_t last_index = 0;  // The highest that an image has ever had.
  uint32_t first_index = 0;

  static PoolOffset get_address(const Layout& layout) { return layout.get_global_word(7); }
  static ImageListWord decode(uint64_t value) {
    return {static_cast<uint32_t>(value >> 32), static_cast<uint32_t>(value)};
  }
  uint64_t encode() const { return uint64_t{last_index} << 32 | first_index; }
};

enum class ImageState : uint32_t {
  kAttached,
  kRetiring,  // As kAttached, but a mount releases the image once that has been idle.
  kRevoked,   // The file is freed. The name stays for the lost holders, and gives ESTALE.
};

struct ImageRecord {
  uint64_t index = 0;
  RecordKind kind = kImageRecordKind;
  uint8_t name_length = 0;
  std::array<uint8_t, 2> unused{};
  uint32_t checksum = 0;
  InodeNumber file{};       // This record is its only link. kNoInode once the image is revoked.
  InodeNumber directory{};  // It has the name of the image's root.
  uint64_t size = 0;        // Of `file`.
  uint32_t root_serial_number = 0;
  uint32_t inode_count = 0;
  uint32_t next_index = 0;  // Less than `index`, or 0 at the end of the list.
  ImageState state = ImageState::kAttached;
  uint32_t idle_seconds = 0;  // For ImageState::kRetiring.
  uint32_t block_count = 0;   // Of `file`.

  bool is_revoked() const { return state == ImageState::kRevoked; }

  InodeNumber get_inode_number(InodeNumber number_in_image) const {
    return InodeNumber{index << kImageInodeBits | to_integer(number_in_image)};
  }
  uint32_t get_serial_number(InodeNumber number_in_image) const {
    return root_serial_number + static_cast<uint32_t>(number_in_image) - 1;
  }
  uint64_t get_serial_number_end() const { return uint64_t{root_serial_number} + inode_count; }
};
static_assert(sizeof(ImageRecord) == 64 && offsetof(ImageRecord, kind) == 8 &&
              offsetof(ImageRecord, checksum) == offsetof(LockRecord, checksum) &&
              offsetof(ImageRecord, file) == 16 && offsetof(ImageRecord, next_index) == 48);

// A kernel's superblock that may have cached the name of an image.
struct ImageHolder {
  uint64_t boot_id = 0;        // A hash of the kernel's boot ID.
  uint64_t machine_id = 0;     // A hash of the machine ID and the host name, or 0 if it is unknown.
  uint64_t superblock_id = 0;  // Unique within one boot, or 0 if it is unknown.
  uint32_t device = 0;         // Of the superblock.
  uint32_t host_id = 0;        // As Origin::host_id.

  bool operator==(const ImageHolder&) const = default;
};
static_assert(sizeof(ImageHolder) == 32 && offsetof(ImageHolder, device) == 24);

// The holders of an image are divided into shards, since all hosts may add theirs at once.
inline constexpr uint32_t kImageHolderShardCount = 32;

// One or more ImageHolders follow it.
struct ImageHolderRecord {
  uint32_t shard = 0;
  uint32_t image_index = 0;
  RecordKind kind = kImageHolderRecordKind;
  uint8_t name_length = 0;
  std::array<uint8_t, 2> unused{};
  uint32_t checksum = 0;

  EntryKey get_key() const { return {kind, InodeNumber{uint64_t{image_index} << 32 | shard}}; }
};
static_assert(sizeof(ImageHolderRecord) == 16 && offsetof(ImageHolderRecord, kind) == 8 &&
              offsetof(ImageHolderRecord, checksum) == offsetof(LockRecord, checksum));

inline constexpr size_t kMaxImageHoldersPerShard =
    (kBlockSize - sizeof(ImageHolderRecord)) / sizeof(ImageHolder);

struct DecodedImageHolders {
  ImageHolderRecord record;
  std::span<const ImageHolder> holders;
};

Result<ImageRecord> decode_image_record(std::span<const std::byte> bytes);
Result<DecodedImageHolders> decode_image_holders(std::span<const std::byte> bytes);

}  // namespace poolfs
