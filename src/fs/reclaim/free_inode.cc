#include "fs/reclaim/free_inode.h"

#include "fs/data/file_data.h"
#include "fs/directory/listing_pages.h"
#include "fs/inode/attribute_record.h"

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
  TableEntry entry = TRY(find_entry(context.txn, TRY(decode_key(*record))));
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

// Returns true if nothing is left.
Result<bool> free_data(Context& context, Inode& inode) {
  inode.record.size = 0;
  TRY(trim_excess_blocks(context, inode));
  return inode.root.empty();
}

}  // namespace

Result<bool> free_orphan(Context& context, Inode& inode) {
  if (!TRY(inode.is_directory() ? free_shards(context, inode) : free_data(context, inode))) {
    if (!inode.record.has_flag(kDeleting)) TRY(invalidate_overwrite_guard(context, inode));
    inode.record.set_flag(kDeleting);
    TRY(store_inode(context, inode));
    return false;
  }
  if (inode.record.has_flag(kHasExtendedAttributes))
    TRY(store_extended_attributes(context, inode, {}));
  TRY(free_line(context, inode.record.line));
  if (is_base_inode(inode.record.number)) {
    // Without a whiteout, a stale handle would find the inode in the base image again.
    inode.record = {.number = inode.record.number, .flags = kDeleted, .mode = inode.record.mode};
    TRY(store_inode(context, inode));
    return true;
  }
  TRY(set_reclaim_bit(context.txn, inode.entry.slot, false));
  TRY(context.get_allocator().free_record(inode.entry.reference));
  TRY(remove_entry(context.txn, inode.entry));
  return true;
}

}  // namespace poolfs
