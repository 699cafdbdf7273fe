// Immutable records. The decoders take a validated copy (R3), aligned to 16 bytes, and return views
// into it. They fail with EIO on anything that a correct host cannot have written.
#pragma once

#include <sys/stat.h>

#include <array>
#include <bit>
#include <string_view>

#include "common/extended_attributes.h"
#include "format/words.h"

namespace poolfs {

// The inode number of a whiteout.
inline constexpr InodeNumber kNoInode{0};

constexpr uint64_t to_integer(InodeNumber inode) { return static_cast<uint64_t>(inode); }
constexpr uint32_t get_base_serial_number(InodeNumber inode) {
  return static_cast<uint32_t>(inode);
}

// {layout revision: 4, key kind: 4}. Only the key kind is hashed, so a record of a new revision
// takes the table slot of the record that it replaces.
enum class RecordKind : uint8_t {
  kInode = 0x01,
  kInodeWithOrigin = 0x11,  // Its key has kInode.
  kDirectoryCopy = 0x21,    // Of a distributed directory. Its key has kInode.
  // Level 1: the same, for a directory whose names may also be in its home partition.
  kOverflowedDirectoryCopy = 0x31,
  kName = 0x12,
  kLocks = 0x03,
  kExtendedAttributes = 0x04,
  kCacheTree = 0x05
};

constexpr uint64_t get_key_kind(RecordKind kind) {
  return extract_bits(static_cast<uint64_t>(kind), 0, 4);
}

// Every record in the table has `owner` at offset 0, `kind` at 8, the length of `name` at 9, and
// `name` after a NameRecord, or else at kKeyNameOffset.
struct EntryKey {
  RecordKind kind{};
  InodeNumber owner{};
  std::string_view name{};
  std::optional<PartitionIndex> partition{};  // The default is the home of `owner`.

  // A record does not store its partition, so this ignores it.
  bool operator==(const EntryKey& other) const {
    return kind == other.kind && owner == other.owner && name == other.name;
  }
};
inline constexpr size_t kKeyNameOffset = 32;

Result<EntryKey> decode_key(std::span<const std::byte> record);

// In a leaf: `block_count` blocks of a file, in the data heap or the base image. In an index node:
// a child whose lowest block is `first_block`, with `block_count` 0 and a RecordReference in
// `target`. A node is a record that holds only extents.
struct Extent {
  // In the target of a leaf: the blocks are reserved for the file, and read as zeros.
  static constexpr uint64_t kUnwrittenBit = uint64_t{1} << 63;

  uint32_t first_block = 0;
  uint32_t block_count = 0;
  uint64_t target = 0;

  uint64_t get_end_block() const { return uint64_t{first_block} + block_count; }
  bool is_unwritten() const { return (target & kUnwrittenBit) != 0; }
};
static_assert(sizeof(Extent) == 16 && offsetof(Extent, target) == 8);
inline constexpr uint64_t kMaxFileBlocks = kMaxFileSize / kBlockSize;
// Unwritten extents from kMaxFileBlocks up to this block are a file's spare blocks.
inline constexpr uint64_t kMaxExtentBlocks = UINT32_MAX;
inline constexpr uint32_t kMaxTreeHeight = 32;

Result<std::span<const Extent>> decode_extents(const Layout& layout,
                                               std::span<const std::byte> bytes, uint32_t height);
// Returns the first data heap unit of a leaf extent, or nothing if it lies in the base image.
std::optional<uint64_t> find_data_unit(const Layout& layout, const Extent& extent);

enum InodeFlag : uint8_t {
  kPinned = 1,
  kInvalidating = 2,      // R6: operations that checked the previous attributes may still commit.
  kClearsShardTimes = 4,  // With kInvalidating: utimens has overridden the shards' times.
  kUnnamed = 4,          // Of a regular file: an orphan that has never had a name, and may get one.
  kHasExcessBlocks = 8,  // Blocks beyond the size await reclamation.
  kDeleting = 16,        // No host has it open, and it is being freed in steps.
  kDeleted = 32,         // The permanent whiteout of a base inode. It owns no line.
  kImmutable = 64,       // Its size and bytes never change. Ignored on a directory.
  kHasExtendedAttributes = 128,  // The table has its ExtendedAttributeRecord.
};

// What fs/cache_tree/cache_entries.h needs to know of a directory, in its InodeRecord::device.
struct DirectoryLabel {
  ShortName short_name{};  // Empty if it was never stored.
  uint8_t is_independent = 0;
};
static_assert(sizeof(DirectoryLabel) == 8 && offsetof(DirectoryLabel, is_independent) == 7);

// The InodeRecord::device of a regular file or a symbolic link.
struct InodeFileState {
  uint8_t has_reserved_overwrites = 0;
  // See fs/eviction/tree_usage.h for the next two.
  uint8_t is_shared_by_trees = 0;
  uint16_t extra_tree_link_count = 0;
  uint32_t eviction_mark = 0;  // See fs/eviction/eviction_mark.h. 0 is none.
};
static_assert(sizeof(InodeFileState) == 8 && offsetof(InodeFileState, eviction_mark) == 4);

// Followed by the root of the extent tree. Bytes of a block that lie beyond `size` are undefined.
struct InodeRecord {
  InodeNumber number{};
  RecordKind kind = RecordKind::kInode;
  uint8_t name_length = 0;
  uint8_t flags = 0;
  uint8_t tree_height = 0;  // 0 if the root is a leaf.
  uint16_t mode = 0;
  uint16_t cache_tree = 0;  // See Attributes::cache_tree.
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;  // 1 for a directory that has a name.
  uint32_t line = 0;
  uint64_t size = 0;  // In a kDirectoryCopy, the serial number, since each copy has its own line.
  uint32_t block_count = 0;
  uint32_t checksum = 0;
  InodeNumber parent{};  // Of a directory. Of a regular file, Attributes::publish_directory.
  // Of a device. Of a directory, its DirectoryLabel. If can_be_evicted(), its InodeFileState.
  uint64_t device = 0;
  Origin origin{};  // Stored only if it is known, so that an older record never grows (R8).

  size_t get_stored_size() const {
    return kind == RecordKind::kInodeWithOrigin || is_distributed() ? sizeof(InodeRecord)
                                                                    : offsetof(InodeRecord, origin);
  }
  bool is_distributed() const { return kind == RecordKind::kDirectoryCopy || has_overflowed(); }
  bool has_overflowed() const { return kind == RecordKind::kOverflowedDirectoryCopy; }
  // The line of an overlay inode never changes, and no other inode has it meanwhile.
  uint32_t get_serial_number() const {
    if (is_base_inode(number)) return get_base_serial_number(number);
    return is_distributed() ? static_cast<uint32_t>(size) : kFirstOverlaySerialNumber + line;
  }
  DirectoryLabel get_label() const {
    return S_ISDIR(mode) ? std::bit_cast<DirectoryLabel>(device) : DirectoryLabel{};
  }
  void set_label(const DirectoryLabel& label) { device = std::bit_cast<uint64_t>(label); }
  bool can_be_evicted() const { return S_ISREG(mode) || S_ISLNK(mode); }
  InodeFileState get_file_state() const {
    return can_be_evicted() ? std::bit_cast<InodeFileState>(device) : InodeFileState{};
  }
  template <typename Value>
  void set_file_state(Value InodeFileState::*field, std::type_identity_t<Value> value) {
    InodeFileState state = get_file_state();
    state.*field = value;
    if (can_be_evicted()) device = std::bit_cast<uint64_t>(state);
  }
  uint32_t get_eviction_mark() const { return get_file_state().eviction_mark; }
  void set_eviction_mark(uint32_t mark) { set_file_state(&InodeFileState::eviction_mark, mark); }
  bool is_independent() const { return get_label().is_independent != 0; }
  // True once fallocate has covered a written block, whose overwrite then needs the spare blocks.
  bool has_reserved_overwrites() const { return get_file_state().has_reserved_overwrites != 0; }
  void set_reserved_overwrites(bool is_set) {
    set_file_state(&InodeFileState::has_reserved_overwrites, is_set ? 1 : 0);
  }
  bool has_flag(InodeFlag flag) const { return (flags & flag) != 0; }
  void set_flag(InodeFlag flag, bool is_set = true) {
    flags = static_cast<uint8_t>(is_set ? flags | flag : flags & ~flag);
  }
  bool is_immutable() const { return S_ISREG(mode) && has_flag(kImmutable); }
  bool is_unnamed() const { return S_ISREG(mode) && has_flag(kUnnamed); }
  bool is_orphan() const { return link_count == 0 && !has_flag(kDeleted); }
  bool needs_reclamation() const { return is_orphan() || has_flag(kHasExcessBlocks); }
};
static_assert(sizeof(InodeRecord) == 80 && offsetof(InodeRecord, origin) == 64 &&
              offsetof(InodeRecord, kind) == 8 && offsetof(InodeRecord, mode) == 12 &&
              offsetof(InodeRecord, size) == 32 && offsetof(InodeRecord, checksum) == 44 &&
              kMaxFileBlocks <= UINT32_MAX);

struct DecodedInode {
  InodeRecord record;
  std::span<const Extent> root;
};
Result<DecodedInode> decode_inode(const Layout& layout, std::span<const std::byte> bytes);

// What the latest barrier has done to a copy. See fs/directory/barrier.h.
enum class BarrierState : uint8_t { kPending, kHasVersions, kLacksVersions };

// Follows the InodeRecord of a kDirectoryCopy. It is followed by the shard versions and the name.
struct DirectoryCopyHeader {
  uint32_t barrier_count = 0;  // Equal in all copies.
  uint32_t count_line = 0;     // Its first word counts the subdirectories in this partition.
  uint32_t record_count = 0;   // With kHasVersions: the copy's name records at the barrier.
  uint16_t version_count = 0;
  uint8_t name_length = 0;
  BarrierState state = BarrierState::kLacksVersions;
};
static_assert(sizeof(DirectoryCopyHeader) == 16 && offsetof(DirectoryCopyHeader, state) == 15);

struct DirectoryCopy {
  DirectoryCopyHeader header;
  std::span<const uint64_t> shard_versions;  // With kHasVersions: those at the barrier.
  std::string_view name;                     // In the directory's parent. Empty for the root.

  size_t get_record_size() const {
    return sizeof(InodeRecord) + sizeof(header) + shard_versions.size_bytes() + name.size();
  }
};
// `bytes` is the whole record.
Result<DirectoryCopy> decode_directory_copy(std::span<const std::byte> bytes);

// {shard: 8, version: 56}: the instant at which a directory entry was added or removed.
struct ShardVersion {
  uint64_t value = 0;

  static ShardVersion make(uint64_t shard, uint64_t version) { return {shard << 56 | version}; }
  uint64_t get_shard_index() const { return value >> 56; }
  uint64_t get_version() const { return extract_bits(value, 0, 56); }
};
inline constexpr uint32_t kMaxDirectoryShardCount = 256;

// Checks the value of a shard's version word.
Result<uint64_t> decode_shard_version(uint64_t value);

// Followed by the name.
struct NameRecord {
  InodeNumber parent{};
  RecordKind kind = RecordKind::kName;
  uint8_t name_length = 0;
  uint8_t type = 0;  // The S_IFMT bits of the inode's mode, shifted right by kTypeShift.
  uint8_t listing_slot = 0;
  uint32_t listing_page = 0;
  InodeNumber inode{};
  ShardVersion insert_version{};
  uint32_t serial_number = 0;  // Of `inode`, so that a listing loads no inode. 0 in a whiteout.
  uint32_t checksum = 0;
};
static_assert(sizeof(NameRecord) == 40 && offsetof(NameRecord, kind) == 8 &&
              offsetof(NameRecord, inode) == 16 && offsetof(NameRecord, serial_number) == 32);
inline constexpr unsigned kTypeShift = 12;
// If a name record does not fill its unit of the record heap, the unit's last 4 bytes may hold the
// table slot of the inode. They are not part of the record, and a wrong value only costs time.
inline constexpr size_t kInodeSlotHintOffset = kSmallRecordSize - sizeof(uint32_t);

struct DecodedName {
  NameRecord record;
  std::string_view name;
};
Result<DecodedName> decode_name(std::span<const std::byte> bytes);

// A directory's shard table is a record that holds only these. A shard's index never changes.
struct ShardTableEntry {
  uint32_t line = 0;
  uint32_t owner = 0;  // 1 + the host index modulo kMaxDirectoryShardCount, or 0 in the padding.
};
static_assert(sizeof(ShardTableEntry) == 8 && offsetof(ShardTableEntry, owner) == 4);

Result<std::span<const ShardTableEntry>> decode_shard_table(const Layout& layout,
                                                            std::span<const std::byte> bytes);

// The locks of an inode fill records whose one-byte names count up from 0.
struct LockRecord {
  InodeNumber inode{};
  RecordKind kind = RecordKind::kLocks;
  uint8_t name_length = 1;
  std::array<uint8_t, 2> unused{};
  uint32_t checksum = 0;
  std::array<uint8_t, 16> header_padding{};
  char name = 0;
  std::array<uint8_t, 15> padding{};
};
static_assert(sizeof(LockRecord) == 48 && offsetof(LockRecord, name) == kKeyNameOffset);

// Locks of different kinds never conflict, except kExecution and kWriter of different hosts.
enum class LockKind : uint8_t { kRecord, kFlock, kMapping, kExecution, kWriter, kMount };

enum class LockState : uint8_t {
  kHeld,
  kBroken,     // Excludes nobody, and makes its handle fail.
  kWaiting,    // A queue entry: it delays later waiters. See fs/lock/lock_order.h.
  kOvertaken,  // A queue entry that delays nobody, until its host resets it to kWaiting.
};

struct LockEntry {
  uint64_t incarnation = 0;
  uint64_t owner = 0;
  uint64_t first_byte = 0;
  uint64_t last_byte = 0;
  uint32_t handle = 0;  // Identifies, within its host, the handle that set the lock.
  uint32_t pid = 0;
  HostIndex host{};
  LockType type{};
  LockKind kind{};
  LockState state{};
  // Not 0 while its handle may have been closed. Each announcement of a close changes it.
  // In a held mapping lock: not 0 once another host has requested it.
  // In a writer's mark: also not 0 once another host has set one.
  // In a queue entry: how many times its timeout has been doubled.
  uint8_t close_sequence = 0;

  bool is_queued() const { return state == LockState::kWaiting || state == LockState::kOvertaken; }
  bool operator==(const LockEntry&) const = default;
};
static_assert(sizeof(LockEntry) == 48 && offsetof(LockEntry, host) == 40);

Result<std::span<const LockEntry>> decode_locks(const Layout& layout,
                                                std::span<const std::byte> bytes);

// Followed by all extended attributes of the inode, of which there is at least one.
struct ExtendedAttributeRecord {
  InodeNumber inode{};
  RecordKind kind = RecordKind::kExtendedAttributes;
  uint8_t name_length = 0;
  std::array<uint8_t, 2> unused{};
  uint32_t checksum = 0;
  std::array<uint8_t, 16> padding{};
};
static_assert(sizeof(ExtendedAttributeRecord) == kKeyNameOffset &&
              kKeyNameOffset + kMaxExtendedAttributesSize == kBlockSize);

Result<ExtendedAttributeMap> decode_attribute_record(std::span<const std::byte> bytes);

// Reserves the index of a cache tree.
struct CacheTreeRecord {
  uint64_t index = 0;
  RecordKind kind = RecordKind::kCacheTree;
  uint8_t name_length = 0;
  // 1 if each named file with this `cache_tree` has a name in the tree. 0 in versions up to 1.1.
  uint8_t has_verified_files = 0;
  uint8_t unused = 0;
  uint32_t checksum = 0;
  InodeNumber root{};
  uint64_t max_block_count = 0;  // The budget, or 0.
};
static_assert(sizeof(CacheTreeRecord) == kKeyNameOffset && offsetof(CacheTreeRecord, root) == 16);

Result<CacheTreeRecord> decode_cache_tree(std::span<const std::byte> bytes);

}  // namespace poolfs
