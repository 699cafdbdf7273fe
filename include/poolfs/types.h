#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <stop_token>
#include <string>

#include "poolfs/result.h"

namespace poolfs {

// Unique within a pool, and never reused.
enum class InodeNumber : uint64_t {};
inline constexpr InodeNumber kRootInode{1};
// Set in the number of every inode that was created after mkfs.
inline constexpr uint64_t kOverlayInodeBit = uint64_t{1} << 62;

constexpr bool is_base_inode(InodeNumber inode) {
  return static_cast<uint64_t>(inode) < kOverlayInodeBit;
}

// A serial number is the value of st_ino and d_ino. It is the same on all hosts, never changes, and
// is unique among the files that exist, but a new file may get that of a freed one. A base inode's
// is its InodeNumber, which is below this value.
inline constexpr uint32_t kFirstOverlaySerialNumber = uint32_t{1} << 30;

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
// Of all extended attributes of an inode: their names, their values, and 3 bytes for each.
inline constexpr size_t kMaxExtendedAttributesSize = 4064;
inline constexpr size_t kMaxAtomicWriteSize = size_t{1} << 20;
// The limit of the calls that publish or read a whole file in one step.
inline constexpr size_t kMaxWholeFileSize = size_t{2} << 20;
// Of a directory that is pinned, or that a directory is moved into.
inline constexpr size_t kMaxAncestorCount = 2048;
inline constexpr uint32_t kMaxLinkCount = (uint32_t{1} << 31) - 1;
inline constexpr uint32_t kMaxHostCount = 2048;
inline constexpr uint32_t kMaxCacheTreeCount = 65535;
inline constexpr uint64_t kBlockSize = 4096;
inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 43;

// Nanoseconds since the Unix epoch.
using Timestamp = int64_t;
// In an AttributeUpdate: the current pool time.
inline constexpr Timestamp kTimeNow = std::numeric_limits<Timestamp>::min();

// Linux's fs.protected_hardlinks and fs.protected_regular.
enum class Protection : uint8_t { kHardLinks, kRegularFiles };

// A Linux capability, such as CAP_CHOWN, over a file that belongs to `uid` and `gid`. It applies
// only if the caller's user namespace maps these IDs.
struct CapabilityQuery {
  int capability = 0;
  uint32_t uid = 0;
  std::optional<uint32_t> gid{};  // Empty if the check ignores the file's group.
};

// The identity that an operation runs as. User 0 bypasses permission checks.
struct Caller {
  uint32_t uid = 0;
  uint32_t gid = 0;
  // Called only when the result of a permission check depends on it. Empty means no groups.
  std::function<bool(uint32_t gid)> has_supplementary_group{};
  // Ends a wait for the network or for a file lock with EINTR, unless a commit is in flight. An
  // AbortScope ends that wait too.
  std::stop_token stop_token{};
  // Called only when a result depends on it. Null means level 0 for every protection.
  int (*get_protection_level)(Protection protection) = nullptr;
  // The caller may be in further groups, so a mode's "other" bits grant only what its "group" bits
  // grant too.
  bool has_unknown_groups = false;
  // Optional. Returns true only if a group is not among those further groups.
  std::function<bool(uint32_t)> lacks_group{};
  // It looks up each name before it creates it, as the kernel does. That lookup is no cache miss.
  bool looks_up_new_names = false;
  // Cleared from the mode of a new file or directory. Its group bits are ignored in a directory of
  // a cache tree that is set-group-ID, group-writable and not sticky.
  uint32_t umask = 0;
  // Called only when a permission check would otherwise fail. Empty means no capabilities.
  std::function<bool(const CapabilityQuery& query)> has_capability{};
  // `uid` is the result of a mount's ID map, so that 0 bypasses no permission check.
  bool is_id_mapped = false;
  // A write or truncation clears a file's set-ID bits even for user 0. So does an empty
  // AttributeUpdate by a caller that may change the mode.
  bool should_clear_set_id_bits = false;
  // The access token that has admitted the caller, or 0. It takes the place of `uid` in an Origin.
  uint32_t token_id = 0;
  // If false, a call that finds the pool full fails with ENOSPC, and evicts no cache entry.
  bool may_evict = true;
  // Optional. publish_entry() and unlink_entry() call it before each commit, and fail with its
  // error. After EWOULDBLOCK, they call it with `may_wait`.
  std::function<Result<void>(bool may_wait)> check_admission{};

  uint32_t get_creator_id() const { return token_id != 0 ? token_id : uid; }
};

// The range of Caller::token_id. Linux systems assign no user ID from it.
inline constexpr uint32_t kFirstTokenId = 0xE0000000;
inline constexpr uint32_t kTokenIdCount = uint32_t{1} << 28;

// Who created an inode, and when. It never changes. All fields are 0 for an inode of the base image
// or of version 1.0.
struct Origin {
  Timestamp birth_time = 0;
  uint32_t uid = 0;      // Caller::get_creator_id().
  uint32_t host_id = 0;  // compute_host_id() of the name of the creating host.

  bool is_known() const { return birth_time != 0; }
  bool has_token() const { return uid - kFirstTokenId < kTokenIdCount; }
  bool operator==(const Origin&) const = default;
};

uint32_t compute_host_id(std::string_view host_name);

// Selects the directories in some buckets of the table, and the regular files and symbolic links
// whose Origin is known and has each field between those of `min_origin` and `max_origin`.
struct InodeQuery {
  uint64_t first_bucket = 0;
  uint64_t bucket_count = 0;
  Origin min_origin{};
  Origin max_origin{};

  bool matches_origin(const Origin& origin) const {
    return origin.is_known() && min_origin.birth_time <= origin.birth_time &&
           origin.birth_time <= max_origin.birth_time && min_origin.uid <= origin.uid &&
           origin.uid <= max_origin.uid && min_origin.host_id <= origin.host_id &&
           origin.host_id <= max_origin.host_id;
  }
};

// Whether a file has a name below a directory. It is known only as far as cache trees decide it.
enum class InodeLocation : uint64_t { kUnknown, kBelow, kOutside };

// Each rename of the inode changes `change_time`. A directory's times ignore its entries.
struct InodeVersion {
  InodeNumber inode{};
  InodeNumber parent{};  // 0 unless it is a directory.
  Timestamp modify_time = 0;
  Timestamp change_time = 0;
  InodeLocation location = InodeLocation::kUnknown;
};

struct InodeVersionPage {
  static constexpr uint64_t kMaxBucketCount = 4096;

  uint64_t directory_move_count = 0;  // Of the whole pool, before the scan.
  uint64_t table_bucket_count = 0;
  uint64_t count = 0;
  std::array<InodeVersion, 400> versions{};
};

struct Attributes {
  InodeNumber inode{};
  uint32_t serial_number = 0;
  uint32_t mode = 0;  // File type and permission bits, as in st_mode.
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;
  uint64_t block_count = 0;  // In units of kBlockSize, with the reserved ones.
  uint64_t device = 0;
  Timestamp access_time = 0;
  Timestamp modify_time = 0;
  Timestamp change_time = 0;
  // The pool time of the latest creation, write, touch, rename, or open for reading; for opens it
  // is exact to a second. 0 for a directory, and for a file that has had none since format 1 or
  // mkfs.
  Timestamp last_use_time = 0;
  // Changes with every change of a file's content, and never returns to an earlier value.
  uint64_t content_version = 0;
  bool is_sealed = false;       // Content and attributes never change.
  bool is_pinned = false;       // A directory whose name, mode and owner cannot be changed.
  bool is_immutable = false;    // A regular file whose size and bytes never change.
  bool is_independent = false;  // A directory in which every file is a cache entry.
  // The index of a directory's cache tree, or 0. A file has that of a tree in which it has a name.
  // It can be 0 until the next recount if the file is older than that tree, or has left another.
  uint16_t cache_tree = 0;
  // The directory of a cache tree in which a regular file was published, and is a cache entry.
  InodeNumber publish_directory{};
  bool has_extended_attributes = false;
  Origin origin{};
};

// The fields that are set change in one atomic step.
struct AttributeUpdate {
  std::optional<uint32_t> mode{};
  std::optional<uint32_t> uid{};
  std::optional<uint32_t> gid{};
  std::optional<uint64_t> size{};
  std::optional<Timestamp> access_time{};
  std::optional<Timestamp> modify_time{};
  std::optional<uint64_t> required_size{};  // Any other current size gives ECANCELED.
};

// What stores through a memory mapping have made of `original`, the bytes at `offset`.
struct MappedStores {
  uint64_t offset = 0;
  std::span<const std::byte> original{};
  std::span<const std::byte> modified{};  // As long as `original`: at most kMaxAtomicWriteSize.
};

struct DirectoryEntry {
  std::string name;
  InodeNumber inode{};
  uint32_t type = 0;  // The S_IFMT bits of the mode.
  uint32_t serial_number = 0;
};

enum class ReclaimScope {
  kOrphans,
  // Also the records of removed names, which restarts the listings that are in progress.
  kEverything,
};

enum class RenameMode { kReplace, kNoReplace, kExchange };
// Receives the inodes of a rename's source and target, or 0 for a missing one. It may be called
// several times, also with outdated values.
using RenameCondition = std::function<bool(InodeNumber source, InodeNumber target)>;

struct CacheTreeOptions {
  // Declares every file below the directory a cache entry, whatever its name.
  bool is_independent = false;
  // Sets the tree's budget in bytes: the hosts then evict its entries. 0 removes the budget.
  std::optional<uint64_t> max_size{};
  // What `status` calls the tree. Stored if the caller owns the directory, and that is the root.
  std::string label{};
};

// The state of a file that a conditional unlink requires.
struct UnlinkCondition {
  InodeNumber inode{};
  Timestamp access_time = 0;
  Timestamp modify_time = 0;
  Timestamp change_time = 0;
  uint32_t reserved = 0;
  Timestamp max_last_use_time = std::numeric_limits<Timestamp>::max();
};

// As much of a directory's name as decides what a cache entry is. It is padded with NUL. A
// longer name is replaced by a code that starts with "/".
using ShortName = std::array<char, 7>;

// Where a scan has found a cache entry.
struct EntryScope {
  InodeNumber root{};       // The scanned directory.
  uint64_t move_count = 0;  // Of all directories of the pool, before the scan.
  // Of the entry's directory and of its parent. Each counts only if the pool has not stored one.
  ShortName directory_name{};
  ShortName parent_name{};
  uint16_t reserved = 0;
};

struct DirectoryPosition {
  EntryScope scope;         // For a scan of the directory, and the entries directly in it.
  uint64_t tree_depth = 0;  // Below the root of its cache tree, as far as that matters.
};

enum class LockType : uint8_t { kUnlock, kShared, kExclusive };

struct FileLock {
  LockType type = LockType::kUnlock;
  bool is_flock = false;  // flock locks and fcntl locks never conflict with each other.
  uint64_t owner = 0;     // Identifies the owner within its host.
  uint32_t pid = 0;       // Reported by find_conflicting_lock; 0 for a lock of another host.
  uint64_t first_byte = 0;
  uint64_t last_byte = std::numeric_limits<int64_t>::max();
};

enum class HostState : uint8_t { kFree, kLive, kExpired, kFenced, kDead };

struct Usage {
  uint64_t capacity = 0;
  uint64_t used = 0;
};

inline constexpr size_t kNamesPerListingPage = 15;

// Units in workers' reservations and in orphans count as used.
struct SpaceUsage {
  Usage data_blocks;    // kBlockSize bytes each.
  Usage records;        // One per inode and one per name.
  Usage word_lines;     // One per inode and one per directory shard.
  Usage listing_pages;  // One per kNamesPerListingPage names of a directory.
  Usage table_slots;    // One per inode and one per name; `used` is sampled in a large table.
};

// Events on one host since it opened the pool.
enum class Counter {
  kCommits,
  kRetries,
  kHelps,
  kRollbacks,
  kAnnouncements,
  kBatches,
  kReconnects,
  kTableLookups,
  kBucketsRead,
  kOverflowProbes,
  kRingWraps,
  kListingRestarts,
  kReclaimedInodes,
  kExpiredHosts,
  kRecoveredHosts,
  kAddedWriters,
  kNoDataSpace,
  kNoRecordSpace,
  kNoWordSpace,
  kNoTableSpace,
};
inline constexpr size_t kCounterCount = static_cast<size_t>(Counter::kNoTableSpace) + 1;

// Returns the snake_case name of `counter`.
const char* get_counter_name(Counter counter);

}  // namespace poolfs
