#include "fs/eviction/budget.h"

#include "common/units.h"
#include "fs/directory/path_guards.h"
#include "fs/directory/shards.h"
#include "fs/eviction/evictor.h"
#include "fs/eviction/tree_usage.h"
#include "fs/inode/file_usage.h"
#include "fs/inode/permissions.h"

namespace poolfs {
namespace {

Result<void> store_label(Context& context, InodeNumber directory, std::string_view label) {
  const InodeRecord root = TRY(load_directory(context, directory)).record;
  auto tree = TRY(load_cache_tree(context.txn, root.cache_tree));
  const bool is_owner = is_superuser(context.caller) || context.caller.uid == root.uid;
  if (!tree || tree->record.root != directory || !is_owner) return {};
  auto& output = tree->state.label = {};
  if (label.size() > output.size()) {
    label.remove_prefix(label.size() - output.size());
    // These bytes continue a UTF-8 sequence whose start is cut off.
    while (!label.empty() && (label.front() & 0xc0) == 0x80) label.remove_prefix(1);
  }
  label.copy(output.data(), output.size());
  return store_tree_state(context, *tree);
}

}  // namespace

Result<void> check_budget(uint64_t max_size) {
  constexpr uint64_t kMinSize = 2 * kUncheckedBlockCount * kBlockSize;
  if (max_size >= kMinSize) return {};
  return make_error(EINVAL, "the budget is {}, but must be at least {}", format_size(max_size),
                    format_size(kMinSize));
}

Result<void> check_may_have_budget(Context& context, InodeNumber directory) {
  const InodeRecord record = TRY(load_directory(context, directory)).record;
  const uint16_t parent_tree = TRY(load_inode(context, record.parent)).record.cache_tree;
  if (directory == kRootInode || parent_tree == 0 ||
      (record.cache_tree != 0 && record.cache_tree != parent_tree)) {
    return {};
  }
  return make_error(EINVAL, "only the root of a cache tree can have a budget");
}

Result<void> update_tree_records(Volume& volume, const Caller& caller, InodeNumber directory,
                                 const CacheTreeOptions& options) {
  const auto load_index = [directory](Context& context) -> Result<uint16_t> {
    return TRY(load_directory(context, directory)).record.cache_tree;
  };
  const uint16_t tree = TRY(volume.run(caller, Access::kRead, load_index));
  if (options.max_size) {
    TRY(volume.run(caller, Access::kWrite, [&](Context& context) -> Result<void> {
      const auto record = load_tree_record(context.txn, TRY(load_index(context)));
      if (!is_corruption(record)) return record.map([](const auto&) {});
      // The caller gives the only field that cannot be derived, and `directory` is the tree's root.
      TRY(check_may_have_budget(context, directory));
      return store_tree_record(context, {.index = tree, .root = directory});
    }));
  }
  TRY(detach_external_files(volume, caller.stop_token, tree));
  TRY(volume.get_evictor().recount_tree(caller.stop_token, tree));
  if (!options.label.empty()) {
    TRY(volume.run(caller, Access::kWrite, [&](Context& context) {
      return store_label(context, directory, options.label);
    }));
  }
  if (!options.max_size) return {};
  TRY(volume.run(caller, Access::kWrite, [&](Context& context) -> Result<void> {
    auto record = TRY(load_tree_record(context.txn, tree));
    if (!record || record->root != directory) return make_error(ENOENT);
    record->max_block_count = *options.max_size / kBlockSize;
    // load_cache_trees() ends at this word's value, which earlier versions let wrap around.
    const PoolOffset cursor = context.layout.get_cache_tree_word();
    if (const uint64_t value = TRY(context.txn.load(cursor)); value < tree) {
      TRY(context.txn.store(cursor, value + kMaxCacheTreeCount));
    }
    TRY(store_tree_record(context, *record));
    // R2: each eviction writes a path guard of the root.
    Inode root = TRY(load_directory(context, directory));
    if (!root.is_distributed()) return invalidate_path_guards(context, root);
    root.record.set_flag(kInvalidating);
    return store_inode(context, root);
  }));
  TRY(complete_invalidation(volume, directory));
  volume.get_tree_counters().mark_changed();
  return {};
}

Result<bool> FileSystem::can_evict_for_file(const Caller& caller, uint16_t tree, uint64_t size) {
  return volume_->run(caller, Access::kRead, [&](Context& context) {
    return check_file_blocks(context, tree, size / kBlockSize);
  });
}

Result<std::vector<CacheTreeStatus>> FileSystem::get_cache_trees(const Caller& caller) {
  const auto trees = TRY(volume_->get_evictor().load_trees(caller.stop_token));
  std::vector<CacheTreeStatus> statuses(trees.size());
  std::ranges::transform(trees, statuses.begin(), &CacheTree::get_status);
  return statuses;
}

}  // namespace poolfs
