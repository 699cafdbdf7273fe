#pragma once

#include <array>

#include "format/layout.h"
#include "pool/member_label.h"

namespace poolfs {

inline constexpr uint32_t kFormatVersion = 2;
inline constexpr std::array<char, 8> kMagic = {'p', 'o', 'o', 'l', 'f', 's', '\r', '\n'};

inline constexpr uint64_t kStripingFeature = 1;  // See admin/striped_files.h.
// Set in the file of a replica, so that no older program uses it without the other copy.
inline constexpr uint64_t kReplicationFeature = 2;
inline constexpr uint64_t kMetadataMemberFeature = 4;  // Only with kStripingFeature.
// The pool may have records that version 1.0 would misread or leak. The first host of a later
// version sets it in an older pool.
inline constexpr uint64_t kExtendedRecordsFeature = 8;
inline constexpr uint64_t kChecksumFeature = 16;  // See format/checksums.h.
// Hosts rely on path guards and on FileState, which version 1.1 ignores.
inline constexpr uint64_t kPathGuardFeature = 32;
// The replica record has a check code, which version 1.1 would take for damage.
inline constexpr uint64_t kCheckedReplicaFeature = 64;
// The pool may have a file without a name, which an older `fsck --repair` would free. See
// fs/data/image_checksum_file.h. It has two bits, so that has_valid_checksum() detects a flipped
// one.
inline constexpr uint64_t kImageChecksumFileFeature = 128 | 256;
// Hosts rely on mount marks, which version 1.2 ignores. See fs/lock/mount_marks.h.
inline constexpr uint64_t kMountMarkFeature = 512;
// The file of a replica has a sums file, which an older server would not update. See
// pool/integrity/page_sums_file.h.
inline constexpr uint64_t kPageSumsFeature = 1024;
// The base image has a directory with kImageInodeTraversed, which version 1.1 would rename.
inline constexpr uint64_t kTraversedDirectoryFeature = 2048;
// The pool may have attached images. See fs/images/image_attachment.h. It has two bits for the same
// reason as kImageChecksumFileFeature.
inline constexpr uint64_t kAttachedImageFeature = 8192 | 32768;
inline constexpr uint64_t kPartitionFeature = 16384;  // See Superblock::partitions.
inline constexpr uint64_t kHostFeatures =
    kExtendedRecordsFeature | kPathGuardFeature | kMountMarkFeature;
// The bits of Superblock::features that this program implements.
inline constexpr uint64_t kSupportedFeatures =
    kStripingFeature | kReplicationFeature | kCheckedReplicaFeature | kMetadataMemberFeature |
    kPageSumsFeature | kHostFeatures | kChecksumFeature | kImageChecksumFileFeature |
    kTraversedDirectoryFeature | kAttachedImageFeature | kPartitionFeature;

// Only `poolfs upgrade` opens a pool whose state is not kComplete.
enum class UpgradeState : uint32_t { kComplete, kCancellable, kCommitted };

// At offset 0. Only an upgrade and some feature bits change it. Every format version keeps
// `magic` and `format_version` where they are.
struct Superblock {
  std::array<char, 8> magic{};
  uint32_t format_version = 0;
  UpgradeState upgrade_state = UpgradeState::kComplete;
  // Zero, or cleared by the upgrade. A format 1 host that reconnects to a server compares only
  // the hash seed, and must not find its own here.
  std::array<std::byte, 112> version1_fields{};
  Geometry geometry;
  uint64_t features = 0;                     // A program must implement each bit that is set.
  MemberLabel label{};                       // Zero in a pool with one member.
  std::array<char, 168> creation_options{};  // See admin/mkfs/creation_options.h.
  PartitionGeometry partitions{};            // Zero without kPartitionFeature.
  std::array<uint64_t, 6> reserved{};        // For the parameters of features.
  // XXH3-64 of the preceding bytes, as they are once any upgrade is complete.
  uint64_t checksum = 0;

  bool is_partitioned() const { return (features & kPartitionFeature) != 0; }
  bool is_replicated() const { return (features & kReplicationFeature) != 0; }
  // The size of the file that starts with this superblock: the pool, or one member of it.
  uint64_t get_file_size() const {
    return is_partitioned() ? label.get_file_size() : geometry.pool_size;
  }
  Result<Layout> compute_layout() const {
    return Layout::compute(geometry,
                           {(features & kStripingFeature) != 0, (features & kChecksumFeature) != 0,
                            (features & kImageChecksumFileFeature) != 0,
                            is_partitioned() ? partitions : PartitionGeometry{}});
  }
  bool needs_upgrade() const {
    return format_version < kFormatVersion || upgrade_state != UpgradeState::kComplete;
  }
};
static_assert(sizeof(Superblock) == 512 && offsetof(Superblock, format_version) == 8 &&
              offsetof(Superblock, geometry) == 128 && offsetof(Superblock, features) == 224 &&
              offsetof(Superblock, label) == to_integer(kMemberLabelOffset) &&
              kSuperblockSize == kMemberHeaderSize);

uint64_t compute_superblock_checksum(Superblock superblock);
// Also accepts the checksum from before the feature bits that a host sets, since it sets them
// first.
bool has_valid_checksum(Superblock superblock);
Superblock encode_superblock(const Geometry& geometry);
// Returns the superblock of a new pool, or of its member 0.
Result<Superblock> plan_superblock(uint64_t pool_size, const FormatOptions& options,
                                   uint64_t hash_seed);
// `superblock` belongs to any member of the same pool.
Superblock make_member_superblock(Superblock superblock, uint32_t member_index);

// Refuses a foreign or newer pool, and checks nothing else.
Result<Superblock> read_unchecked_superblock(const Pool& pool, PoolReader& reader);
// Refuses a corrupt, truncated or striped pool, and unknown features. Ignores `upgrade_state`.
// `pool` may be one member of a partitioned pool.
Result<Layout> decode_superblock(const Pool& pool, const Superblock& superblock);
// Both of the above. Also refuses a pool that needs an upgrade, and a single member. Each error
// names its cause.
Result<Layout> read_superblock(const Pool& pool, PoolReader& reader);

// These call read_unchecked_superblock() and read_superblock() on a connection of their own.
Result<Superblock> fetch_unchecked_superblock(Pool& pool);
Result<Layout> fetch_layout(Pool& pool);

}  // namespace poolfs
