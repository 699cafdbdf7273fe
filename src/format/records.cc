#include "format/records.h"

#include <sys/stat.h>

namespace poolfs {
namespace {

struct KeyHeader {
  InodeNumber owner{};
  RecordKind kind{};
  uint8_t name_length = 0;
};

bool is_valid_type(uint32_t mode) {
  return S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISFIFO(mode) || S_ISSOCK(mode) ||
         S_ISCHR(mode) || S_ISBLK(mode);
}

bool is_valid_leaf(const Layout& layout, const Extent& extent) {
  const uint64_t block_limit = extent.is_unwritten() ? kMaxExtentBlocks : kMaxFileBlocks;
  if (extent.block_count == 0 || extent.get_end_block() > block_limit) return false;
  if (const auto unit = find_data_unit(layout, extent)) {
    return extent.target % kBlockSize == 0 &&
           *unit + extent.block_count <= layout.get_unit_count(Heap::kData);
  }
  // The last block of a base file may reach past the image.
  const Region image = layout.get_image();
  return !extent.is_unwritten() && extent.target >= to_integer(image.offset) &&
         extent.target + (extent.block_count - 1) * kBlockSize <
             to_integer(image.offset + image.size);
}

}  // namespace

Result<EntryKey> decode_key(std::span<const std::byte> record) {
  if (record.size() >= kKeyNameOffset) {
    const KeyHeader& header = view_as_array<KeyHeader>(record).front();
    const size_t offset = header.kind == RecordKind::kName ? sizeof(NameRecord) : kKeyNameOffset;
    if (record.size() >= offset + header.name_length) {
      const auto* name = reinterpret_cast<const char*>(record.data() + offset);
      const bool is_inode = header.kind == RecordKind::kInodeWithOrigin ||
                            header.kind == RecordKind::kDirectoryCopy ||
                            header.kind == RecordKind::kOverflowedDirectoryCopy;
      return EntryKey{
          is_inode ? RecordKind::kInode : header.kind, header.owner, {name, header.name_length}};
    }
  }
  return make_corruption_error("a record of {} bytes is shorter than its key", record.size());
}

std::optional<uint64_t> find_data_unit(const Layout& layout, const Extent& extent) {
  const uint64_t heap_start = to_integer(layout.get_unit(Heap::kData, 0));
  const uint64_t offset = extent.target & ~Extent::kUnwrittenBit;
  if (offset < heap_start) return std::nullopt;
  return (offset - heap_start) / kBlockSize;
}

Result<std::span<const Extent>> decode_extents(const Layout& layout,
                                               std::span<const std::byte> bytes, uint32_t height) {
  const auto extents = view_as_array<Extent>(bytes);
  if (height > kMaxTreeHeight || (height > 0 && extents.empty()) ||
      extents.size() > layout.get_geometry().extent_fanout) {
    return make_corruption_error("an extent node of height {} has {} entries", height,
                                 extents.size());
  }
  uint64_t next_block = 0;
  for (const Extent& extent : extents) {
    if (extent.first_block < next_block ||
        (height == 0 ? !is_valid_leaf(layout, extent) : extent.block_count != 0)) {
      return make_corruption_error("the extent at block {} is invalid", extent.first_block);
    }
    next_block = extent.get_end_block() + (height > 0 ? 1 : 0);
  }
  return extents;
}

Result<DecodedInode> decode_inode(const Layout& layout, std::span<const std::byte> bytes) {
  InodeRecord record;
  if (bytes.size() >= sizeof(KeyHeader)) record.kind = view_as_array<KeyHeader>(bytes).front().kind;
  const size_t header_size = record.get_stored_size();
  if (bytes.size() < header_size) {
    return make_corruption_error("an inode record has only {} bytes", bytes.size());
  }
  // Each copy has a constant size, so that the compiler inlines it.
  const bool has_origin = header_size == sizeof(InodeRecord);
  has_origin ? copy_bytes(bytes.first(sizeof(InodeRecord)), get_writable_bytes(record))
             : copy_bytes(bytes.first(offsetof(InodeRecord, origin)), get_writable_bytes(record));
  if ((!has_origin && record.kind != RecordKind::kInode) || !is_valid_type(record.mode) ||
      record.size > (S_ISLNK(record.mode) ? kMaxSymlinkLength : kMaxFileSize) ||
      record.line >= layout.get_unit_count(Heap::kLine) ||
      (record.has_flag(kInvalidating) && !S_ISDIR(record.mode)) ||
      (record.is_unnamed() && (record.link_count != 0 || record.is_immutable())) ||
      (record.has_flag(kImmutable) && !S_ISREG(record.mode) && !S_ISDIR(record.mode))) {
    return make_corruption_error("the record of inode {} is invalid", to_integer(record.number));
  }
  if (record.is_distributed()) [[unlikely]] {
    TRY(locate_unit(layout, Heap::kLine, TRY(decode_directory_copy(bytes)).header.count_line));
    if (S_ISDIR(record.mode) && layout.is_partitioned()) return DecodedInode{record, {}};
    return make_corruption_error("inode {} cannot be distributed", to_integer(record.number));
  }
  return DecodedInode{record,
                      TRY(decode_extents(layout, bytes.subspan(header_size), record.tree_height))};
}

Result<DirectoryCopy> decode_directory_copy(std::span<const std::byte> bytes) {
  if (bytes.size() >= sizeof(InodeRecord) + sizeof(DirectoryCopyHeader)) {
    const auto& header =
        view_as_array<DirectoryCopyHeader>(bytes.subspan(sizeof(InodeRecord))).front();
    const auto rest = bytes.subspan(sizeof(InodeRecord) + sizeof(header));
    const size_t versions_size = header.version_count * sizeof(uint64_t);
    if (header.state <= BarrierState::kLacksVersions &&
        rest.size() >= versions_size + header.name_length) {
      return DirectoryCopy{
          header,
          view_as_array<uint64_t>(rest.first(versions_size)),
          {reinterpret_cast<const char*>(rest.data() + versions_size), header.name_length}};
    }
  }
  return make_corruption_error("a record of {} bytes is no valid copy of a directory",
                               bytes.size());
}

Result<DecodedName> decode_name(std::span<const std::byte> bytes) {
  const EntryKey key = TRY(decode_key(bytes));
  if (key.kind != RecordKind::kName) {
    return make_corruption_error("an entry of directory {} has the record kind {}",
                                 to_integer(key.owner), static_cast<int>(key.kind));
  }
  const NameRecord& record = view_as_array<NameRecord>(bytes).front();
  if (key.name.empty() || record.listing_slot >= PageHeader::kSlotCount ||
      (record.inode != kNoInode && !is_valid_type(uint32_t{record.type} << kTypeShift))) {
    return make_corruption_error("an entry of directory {} is invalid", to_integer(key.owner));
  }
  return DecodedName{record, key.name};
}

Result<std::span<const ShardTableEntry>> decode_shard_table(const Layout& layout,
                                                            std::span<const std::byte> bytes) {
  auto shards = view_as_array<ShardTableEntry>(bytes);
  if (shards.size() > kMaxDirectoryShardCount)
    return make_corruption_error("a directory has {} shards", shards.size());
  uint32_t highest_line = 0;
  for (const ShardTableEntry& shard : shards) highest_line = std::max(highest_line, shard.line);
  TRY(locate_unit(layout, Heap::kLine, highest_line));
  return shards.back().owner == 0 ? shards.first(shards.size() - 1) : shards;
}

Result<uint64_t> decode_shard_version(uint64_t value) {
  if (value >> 55 != 0) return make_corruption_error("a shard has the invalid version {}", value);
  return value;
}

Result<std::span<const LockEntry>> decode_locks(const Layout& layout,
                                                std::span<const std::byte> bytes) {
  if (bytes.size() < sizeof(LockRecord) + sizeof(LockEntry)) {
    return make_corruption_error("a lock record has only {} bytes", bytes.size());
  }
  const auto locks = view_as_array<LockEntry>(bytes.subspan(sizeof(LockRecord)));
  for (const LockEntry& lock : locks) {
    if (static_cast<uint32_t>(lock.host) >= layout.get_geometry().max_hosts) {
      return make_corruption_error("a lock is owned by the unknown host {}",
                                   static_cast<uint32_t>(lock.host));
    }
  }
  return locks;
}

Result<ExtendedAttributeMap> decode_attribute_record(std::span<const std::byte> bytes) {
  TRY(decode_key(bytes));
  bytes = bytes.subspan(sizeof(ExtendedAttributeRecord));
  return decode_extended_attributes({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

Result<CacheTreeRecord> decode_cache_tree(std::span<const std::byte> bytes) {
  const uint64_t index = to_integer(TRY(decode_key(bytes)).owner);
  if (index == 0 || index > kMaxCacheTreeCount) {
    return make_corruption_error("a cache tree has the invalid index {}", index);
  }
  return view_as_array<CacheTreeRecord>(bytes).front();
}

}  // namespace poolfs
