#include "fs/inode/directory_copies.h"

namespace poolfs {
namespace {

// A copy's own line, and that of its subdirectory count.
constexpr uint32_t kLinesPerCopy = 2;

EntryKey make_copy_key(InodeNumber directory, PartitionIndex partition) {
  return {RecordKind::kInode, directory, {}, partition};
}

bool is_copy_cached(Transaction& txn, const EntryKey& key) {
  const Layout& layout = txn.get_layout();
  const auto slot = txn.get_connection().get_pool_context().slot_hints.find(
      KeyHash::compute(layout, key).hint_hash);
  return slot && (txn.is_in_read_set(layout.get_slot(*slot)) ||
                  txn.find_cached_record(layout.get_slot(*slot)));
}

// Returns the absent entries of the copies of `directory`, and `directory`'s own.
Result<std::pmr::vector<TableEntry>> find_new_entries(Context& context, const Inode& directory) {
  const InodeNumber number = directory.record.number;
  std::pmr::vector<TableEntry> entries(context.txn.get_arena());
  // Hosts cache the absence of a base inode, so its insertion must write the bucket version.
  if (is_base_inode(number)) TRY(fetch_copies(context, number));
  for (const PartitionIndex partition : context.layout.get_partitions()) {
    const EntryKey key = make_copy_key(number, partition);
    if (partition == directory.get_partition()) {
      entries.push_back(directory.entry);
    } else if (is_base_inode(number)) {
      entries.push_back(TRY(find_entry(context.txn, key)));
    } else {
      entries.push_back(make_unique_entry(context.layout, key));
    }
  }
  return entries;
}

}  // namespace

Result<void> fetch_copies(Context& context, InodeNumber directory) {
  if (!context.volume.is_remote()) return {};  // mkfs maps the members.
  std::pmr::vector<EntryKey> keys(context.txn.get_arena());
  for (const PartitionIndex partition : context.layout.get_partitions()) {
    const EntryKey key = make_copy_key(directory, partition);
    if (!is_copy_cached(context.txn, key)) keys.push_back(key);
  }
  return keys.size() > 1 ? fetch_entries(context.txn, keys) : Result<void>();
}

Result<std::pmr::vector<Inode>> load_copies(Context& context, const Inode& directory) {
  std::pmr::vector<Inode> copies(context.txn.get_arena());
  if (!directory.is_distributed()) {
    copies.push_back(directory);
    return copies;
  }
  TRY(fetch_copies(context, directory.record.number));
  copies.reserve(context.layout.get_partition_count());
  for (const PartitionIndex partition : context.layout.get_partitions()) {
    const Inode& copy = copies.emplace_back(
        TRY(load_inode_in_partition(context, directory.record.number, partition)));
    if (!copy.is_distributed()) {
      return make_corruption_error("directory {} has no copy in partition {}",
                                   to_integer(directory.record.number), to_integer(partition));
    }
  }
  return copies;
}

Result<DirectoryCopy> decode_copy_state(const Inode& copy) {
  return decode_directory_copy(copy.entry.record);
}

Result<void> store_copy(Context& context, Inode& copy, const DirectoryCopy& state) {
  DirectoryCopyHeader header = state.header;
  header.version_count = static_cast<uint16_t>(state.shard_versions.size());
  header.name_length = static_cast<uint8_t>(state.name.size());
  copy.name = state.name;
  return store_inode_record(
      context, copy,
      context.txn.build_record({get_bytes(header), std::as_bytes(state.shard_versions),
                                std::as_bytes(std::span(state.name))}));
}

Result<void> store_copies(Context& context, Inode& directory) {
  const InodeRecord record = directory.record;
  const std::string_view name = directory.name;
  auto copies = TRY(load_copies(context, directory));
  for (Inode& copy : copies) {
    DirectoryCopy state = TRY(decode_copy_state(copy));
    state.name = name;
    if (record.has_flag(kInvalidating) && !copy.record.has_flag(kInvalidating)) {
      ++state.header.barrier_count;
      state.header.state = BarrierState::kPending;
      context.volume.get_distributed_directories().set_own_barrier(record.number,
                                                                   state.header.barrier_count);
    }
    const uint32_t line = copy.record.line;
    copy.record = record;
    copy.record.line = line;
    TRY(store_copy(context, copy, state));
  }
  directory = copies[to_integer(directory.get_partition())];
  return {};
}

Result<bool> has_space_for_copies(Context& context) {
  PerHeap<uint32_t> counts;
  counts[Heap::kLine] = kLinesPerCopy + 1;
  counts[Heap::kRecord] = 2;
  TRY(context.worker.allocator->prepare_all_partitions(counts));
  for (const PartitionIndex partition : context.layout.get_partitions()) {
    PartitionAllocator& allocator = context.get_allocator(partition);
    if (!TRY(allocator.try_require(Heap::kLine, counts[Heap::kLine])) ||
        !TRY(allocator.try_require(Heap::kRecord, counts[Heap::kRecord]))) {
      return false;
    }
  }
  return true;
}

Result<std::pmr::vector<Inode>> insert_copies(Context& context, Inode& directory,
                                              std::string_view name, RecordKind kind) {
  const auto entries = TRY(find_new_entries(context, directory));
  if (!directory.is_in_overlay()) TRY(store_inode(context, directory));
  const InodeTimes times = TRY(load_times(context, directory));
  // R2: a change of a time need not write the inode's slot, but it writes this word.
  TRY(context.txn.add_to_write_set(get_inode_word(context.layout, directory, kChangeTimeWord)));
  directory.record.size = directory.record.get_serial_number();
  directory.record.kind = kind;

  std::pmr::vector<Inode> copies(context.txn.get_arena());
  std::pmr::vector<uint32_t> count_lines(context.txn.get_arena());
  for (const TableEntry& entry : entries) {
    const bool is_home = entry.hash.partition == directory.get_partition();
    const Inode& copy = copies.emplace_back(
        is_home
            ? directory
            : Inode{
                  .record = directory.record, .root = {}, .entry = entry, .initial_times = times});
    count_lines.push_back(TRY(
        context.get_allocator(copy.get_partition()).allocate_unit(Heap::kLine, Priority::kNormal)));
    if (!is_home) prefetch_new_inode(context, copy);
  }
  for (size_t index = 0; index < copies.size(); ++index)
    TRY(store_copy(context, copies[index], {{.count_line = count_lines[index]}, {}, name}));
  directory = copies[to_integer(directory.get_partition())];
  return copies;
}

Result<PoolOffset> locate_subdirectory_count(const Layout& layout, const Inode& copy) {
  return locate_unit(layout, Heap::kLine, TRY(decode_copy_state(copy)).header.count_line);
}

}  // namespace poolfs
