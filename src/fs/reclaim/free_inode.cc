#include "fs/reclaim/free_inode.h"

#include "fs/data/file_data.h"
#include "fs/directory/listing_pages.h"
#include "fs/inode/attribute_record.h"
#include "fs/inode/directory_copies.h"

namespace poolfs {
namespace {

constexpr size_t kMaxFreedShards = 32;
constexpr int kMaxFreedWhiteouts = 15;

// Zeroes and frees the four words of `line`. A free line must be 0, and the new transaction IDs
// fail every update of the line that is still in flight (R1).
Result<void> free_line(Context& context, uint32_t line) {
  for (uint32_t index = 0; index < kWordsPerLine; ++index) {
    TRY(context.txn.store(get_word_address(context.layout.get_unit(Heap::kLine, line), index), 0));
  }
  return context.get_allocator().free_range(Heap::kLine, line, 1);
}

// Frees one whiteout of a removed directory's `shard`. Returns false if it has none.
Result<bool> free_whiteout(Context& context, const ShardTableEntry& shard) {
  const auto record = TRY(copy_any_listed_record(context, shard.line));
  if (!record) return false;
  const DecodedName name = TRY(decode_name(*record));
  TableEntry entry =
      TRY(find_entry(context.txn, {RecordKind::kName, name.record.parent, name.name,
                                   context.layout.get_partition(Heap::kLine, shard.line)}));
  if (!entry.is_present || name.record.inode != kNoInode) {
    return make_corruption_error("the removed directory {} has an entry",
                                 to_integer(name.record.parent));
  }
  TRY(free_listing_slot(context, {name.record.listing_page, name.record.listing_slot}));
  TRY(context.get_allocator().free_record(entry.reference));
  TRY(remove_entry(context.txn, entry));
  return true;
}

// Returns true if nothing is left.
Result<bool> free_shards(Context& context, const Inode& directory) {
  auto shards = TRY(load_shards(context, directory));
  const size_t old_shard_count = shards.size();
  int whiteout_count = 0;
  while (!shards.empty() && old_shard_count - shards.size() < kMaxFreedShards &&
         whiteout_count < kMaxFreedWhiteouts) {
    context.txn.prefetch(get_shard_word(context.layout, shards.back().line, kShardVersionWord),
                         kWordsPerLine);
    if (TRY(free_whiteout(context, shards.back()))) {
      ++whiteout_count;
    } else {
      TRY(free_line(context, shards.back().line));
      shards = shards.first(shards.size() - 1);
    }
  }
  if (shards.size() < old_shard_count)
    TRY(store_shards(context, directory, shards, Priority::kEmergency));
  return shards.empty();
}

Result<void> free_lines(Context& context, const Inode& inode) {
  if (inode.is_distributed())
    TRY(free_line(context, TRY(decode_copy_state(inode)).header.count_line));
  return free_line(context, inode.record.line);
}

Result<void> free_table_entry(Context& context, Inode& inode) {
  TRY(context.get_allocator().free_record(inode.entry.reference));
  return remove_entry(context.txn, inode.entry);
}

// Frees the copies of `directory` outside its home. Returns true if none is left.
Result<bool> free_further_copies(Context& context, const Inode& directory) {
  if (!directory.is_distributed()) return true;
  TRY(fetch_copies(context, directory.record.number));
  std::pmr::vector<Inode> copies(context.txn.get_arena());
  for (const PartitionIndex partition : context.layout.get_partitions()) {
    if (partition == directory.get_partition()) continue;
    const TableEntry entry =
        TRY(find_entry(context.txn, {RecordKind::kInode, directory.record.number, {}, partition}));
    if (entry.is_present) copies.push_back(TRY(decode_inode_entry(context.layout, entry)));
  }
  for (const Inode& copy : copies) {
    context.txn.prefetch(get_inode_word(context.layout, copy, kAccessTimeWord), kWordsPerLine);
    context.txn.prefetch(TRY(locate_subdirectory_count(context.layout, copy)), kWordsPerLine);
  }
  TRY(fetch_shard_tables(context, copies));
  bool is_finished = true;
  for (Inode& copy : copies) {
    if (context.txn.get_write_set_size() > kMaxTransactionWords) return false;
    if (TRY(free_shards(context, copy))) {
      TRY(free_lines(context, copy));
      TRY(free_table_entry(context, copy));
    } else {
      is_finished = false;
    }
  }
  return is_finished;
}

// Returns true if nothing is left.
Result<bool> free_directory(Context& context, const Inode& directory) {
  if (!TRY(free_further_copies(context, directory))) return false;
  return free_shards(context, directory);
}

// Returns true if nothing is left.
Result<bool> free_data(Context& context, Inode& inode) {
  inode.record.size = 0;
  TRY(trim_excess_blocks(context, inode));
  return inode.root.empty();
}

}  // namespace

Result<bool> free_orphan(Context& context, Inode& inode) {
  if (!TRY(inode.is_directory() ? free_directory(context, inode) : free_data(context, inode))) {
    if (!inode.record.has_flag(kDeleting)) TRY(invalidate_overwrite_guard(context, inode));
    inode.record.set_flag(kDeleting);
    TRY(inode.is_distributed() ? store_copy(context, inode, TRY(decode_copy_state(inode)))
                               : store_inode(context, inode));
    return false;
  }
  if (inode.record.has_flag(kHasExtendedAttributes))
    TRY(store_extended_attributes(context, inode, {}));
  TRY(free_lines(context, inode));
  if (is_base_inode(inode.record.number)) {
    // Without a whiteout, a stale handle would find the inode in the base image again.
    inode.record = {.number = inode.record.number, .flags = kDeleted, .mode = inode.record.mode};
    TRY(store_inode(context, inode));
    return true;
  }
  TRY(set_reclaim_bit(context.txn, inode.entry.slot, false));
  TRY(free_table_entry(context, inode));
  return true;
}

}  // namespace poolfs
