#include "fs/inode/file_usage.h"

#include "common/units.h"
#include "fs/usage/pressure.h"

namespace poolfs {
namespace {

// Returns the blocks that one file may have. It is exact only if it is below `block_count`.
Result<uint64_t> load_max_file_blocks(Context& context, uint16_t tree, uint64_t block_count) {
  const auto record = TRY(load_tree_record(context.txn, tree));
  if (!record || record->max_block_count == 0) return UINT64_MAX;
  uint64_t limit = record->max_block_count;
  if (std::cmp_greater(block_count,
                       context.volume.get_tree_counters().get_pressure_block_limit() / 2)) {
    ReconnectingConnection& connection = context.worker.connection;
    int64_t pressure_limit = TRY(load_pressure_words(connection)).get_limit().block_count;
    // The stored limit can be of any age, so a refusal needs the current free space too.
    if (std::cmp_greater(block_count, pressure_limit / 2)) {
      const TreeUsage usage =
          TRY(load_cache_tree(context.txn, tree)).value_or(CacheTree{}).state.usage;
      pressure_limit =
          std::max(pressure_limit,
                   TRY(load_pressure_limit(connection, context.volume.get_orphans(), {&usage, 1}))
                       .block_count);
    }
    limit = std::min<uint64_t>(limit, pressure_limit);
  }
  return limit / 2;
}

}  // namespace

void set_counting_tree(InodeRecord& record, uint16_t tree, uint32_t name_count) {
  record.cache_tree = tree;
  record.set_file_state(&InodeFileState::extra_tree_link_count,
                        std::min<uint32_t>(name_count - 1, UINT16_MAX));
}

bool repair_counting_tree(InodeRecord& record, uint16_t tree, uint32_t name_count) {
  const auto old_fields = std::pair(record.cache_tree, record.device);
  const bool has_other_names = name_count < record.link_count;
  if (record.cache_tree != tree || !has_other_names) {
    record.set_file_state(&InodeFileState::is_shared_by_trees, has_other_names ? 1 : 0);
  }
  if (record.cache_tree == tree || record.cache_tree == 0 || !has_other_names) {
    set_counting_tree(record, tree, std::min(name_count, record.link_count));
  }
  return std::pair(record.cache_tree, record.device) != old_fields;
}

Result<bool> check_file_blocks(Context& context, uint16_t tree, uint64_t block_count) {
  const uint64_t max_block_count =
      std::max(TRY(load_max_file_blocks(context, tree, block_count)), kUncheckedBlockCount);
  if (block_count <= max_block_count) return max_block_count != UINT64_MAX;
  // The pressure limit may be out of date, so make the evictor compute it again.
  context.volume.get_tree_counters().mark_changed();
  return make_error(EFBIG, "a file may have at most {}, which is half of its cache tree's limit",
                    format_size(max_block_count * kBlockSize));
}

Result<void> count_usage_change(Context& context, Inode& inode) {
  const InodeRecord& record = inode.record;
  const StoredUsage old_usage = std::exchange(inode.stored_usage, StoredUsage::make(record));
  const TreeUsage usage = inode.stored_usage.get_tree_usage();
  if (old_usage.tree == record.cache_tree) {
    context.effects.usage_changes.add_change(record.cache_tree, usage - old_usage.get_tree_usage());
  } else {
    context.effects.usage_changes.add_change(old_usage.tree,
                                             TreeUsage{} - old_usage.get_tree_usage());
    context.effects.usage_changes.add_change(record.cache_tree, usage);
  }
  const bool has_grown =
      record.block_count > old_usage.block_count || record.cache_tree != old_usage.tree;
  // An upload counts for no tree yet, but takes space in the pool.
  if (has_grown && record.is_orphan()) context.volume.get_tree_counters().mark_changed();
  if (record.block_count != old_usage.block_count && usage.file_count > 0 &&
      record.get_file_state().is_shared_by_trees != 0) {
    context.effects.usage_changes.request_recount();
  }
  // During a transfer, the file only gets its own blocks back.
  if (!has_grown || is_base_inode(record.number) || context.get_allocator().keeps_surplus()) {
    return {};
  }
  return check_file_size(context, record.cache_tree, record.block_count);
}

void count_orphan_change(Context& context, const Inode& inode, const StoredUsage& old_usage) {
  CommitEffects& effects = context.effects;
  const SlotIndex slot = inode.entry.slot;
  if (!inode.record.is_orphan()) {
    if (old_usage.is_orphan) effects.linked_slot = slot;
    return;
  }
  const int64_t old_count = old_usage.is_orphan ? old_usage.block_count : 0;
  if (old_usage.is_orphan && inode.record.block_count == old_count) return;
  if (!effects.orphan_growth || effects.orphan_growth->slot != slot)
    effects.orphan_growth = {slot, 0, inode.record.is_unnamed()};
  effects.orphan_growth->block_count += inode.record.block_count - old_count;
}

Result<void> check_file_size(Context& context, uint16_t tree, uint64_t block_count) {
  if (tree != 0 && block_count > kUncheckedBlockCount)
    TRY(check_file_blocks(context, tree, block_count));
  return {};
}

Result<void> count_added_name(Context& context, Inode& inode, uint16_t tree,
                              uint32_t other_link_count) {
  InodeRecord& record = inode.record;
  const InodeFileState state = record.get_file_state();
  if (other_link_count == 0) {
    repair_counting_tree(record, tree, 1);
    return {};
  }
  if (tree == 0) return {};
  if (record.cache_tree == tree) {
    set_counting_tree(record, tree, state.extra_tree_link_count + 2);
    return {};
  }
  // The file may have another name in `tree`.
  if (state.is_shared_by_trees != 0) context.effects.usage_changes.request_recount();
  if (record.cache_tree == 0) {
    set_counting_tree(record, tree, 1);
    return {};
  }
  record.set_file_state(&InodeFileState::is_shared_by_trees, 1);
  const TreeUsage usage = StoredUsage::make(record).get_tree_usage();
  context.effects.usage_changes.add_change(tree, usage);
  return check_file_size(context, tree, usage.block_count);
}

void count_removed_name(Context& context, Inode& inode, uint16_t tree, uint32_t other_link_count) {
  InodeRecord& record = inode.record;
  const StoredUsage usage = StoredUsage::make(record);
  if (tree == 0 || !record.can_be_evicted()) return;
  const uint32_t extra_link_count = record.get_file_state().extra_tree_link_count;
  if (record.cache_tree != tree) {
    context.effects.usage_changes.add_change(tree, TreeUsage{} - usage.get_tree_usage());
    const uint32_t known_link_count = record.cache_tree == 0 ? 0 : extra_link_count + 1;
    if (other_link_count > known_link_count) context.effects.usage_changes.request_recount();
  } else if (extra_link_count > 0) {
    set_counting_tree(record, tree, extra_link_count);
  } else if (other_link_count > 0) {
    record.cache_tree = 0;
  }
}

}  // namespace poolfs
