#include "fs/eviction/tree_usage.h"

#include "fs/directory/names.h"
#include "fs/eviction/budget.h"

namespace poolfs {
namespace {

constexpr size_t kRepairsPerCommit = 32;

void set_tree(InodeRecord& record, uint16_t tree, uint32_t name_count) {
  record.cache_tree = tree;
  record.set_file_state(&InodeFileState::extra_tree_link_count,
                        std::min<uint32_t>(name_count - 1, UINT16_MAX));
}

// Returns true if it has changed `record`, which has `name_count` names in `tree`.
bool repair_record(InodeRecord& record, uint16_t tree, uint32_t name_count) {
  const auto old_fields = std::pair(record.cache_tree, record.device);
  const bool has_other_names = name_count < record.link_count;
  if (record.cache_tree != tree || !has_other_names) {
    record.set_file_state(&InodeFileState::is_shared_by_trees, has_other_names ? 1 : 0);
  }
  if (record.cache_tree == tree || record.cache_tree == 0 || !has_other_names) {
    set_tree(record, tree, std::min(name_count, record.link_count));
  }
  return std::pair(record.cache_tree, record.device) != old_fields;
}

// In the first walk, records the change time of `inode` and returns false.
Result<bool> check_unchanged(Context& context, const Inode& inode, ChangeTimes& change_times) {
  const Timestamp change_time = TRY(load_times(context, inode))[kChangeTimeWord];
  Timestamp& recorded_time = change_times.times[inode.record.number];
  if (change_times.is_complete) return recorded_time == change_time;
  recorded_time = change_time;
  return false;
}

Result<void> repair_file(Context& context, uint16_t tree, ChangeTimes& change_times,
                         const CountedFile& file) {
  const auto directory = load_directory(context, file.directory);
  const auto name =
      directory.and_then([&](const Inode& inode) { return find_name(context, inode, file.name); });
  // The directory may be gone, and the walk may have read a torn name.
  if (!name && (name.error().code == ESTALE || name.error().code == EINVAL)) return {};
  if (TRY(Result<Name>(name)).inode != file.record.number) return {};
  Inode inode = TRY(load_named_inode(context, *name));
  uint32_t name_count = file.name_count;
  if (inode.record.link_count > 1 && !TRY(check_unchanged(context, inode, change_times))) {
    if (!change_times.is_complete) return {};
    // The walk may have miscounted names that changed meanwhile.
    context.usage_changes.request_recount();
    if (inode.record.cache_tree == tree) return {};
    name_count = 1;
  }
  if (!repair_record(inode.record, tree, name_count)) return {};
  // The walk has counted the file, so only its growth since then is a change.
  if (std::exchange(inode.stored_usage.tree, inode.record.cache_tree) != inode.record.cache_tree) {
    context.usage_changes.add_change(
        tree, {int64_t{inode.record.block_count} - file.record.block_count, 0});
  }
  // R2: a rename out of the tree writes the change time word.
  TRY(context.txn.add_to_write_set(get_inode_word(context.layout, inode, kChangeTimeWord)));
  return store_inode(context, inode);
}

Result<void> repair_group(Context& context, uint16_t tree, ChangeTimes& change_times,
                          std::span<const CountedFile> group) {
  if (context.volume.is_remote()) {
    std::vector<EntryKey> keys;
    for (const CountedFile& file : group)
      keys.push_back({RecordKind::kName, file.directory, file.name});
    TRY(fetch_entries(context.txn, keys));
  }
  for (const CountedFile& file : group) TRY(repair_file(context, tree, change_times, file));
  return {};
}

}  // namespace

Result<void> count_added_name(Context& context, Inode& inode, uint16_t tree,
                              uint32_t other_link_count) {
  InodeRecord& record = inode.record;
  const InodeFileState state = record.get_file_state();
  if (other_link_count == 0) {
    repair_record(record, tree, 1);
    return {};
  }
  if (tree == 0) return {};
  if (record.cache_tree == tree) {
    set_tree(record, tree, state.extra_tree_link_count + 2);
    return {};
  }
  // The file may have another name in `tree`.
  if (state.is_shared_by_trees != 0) context.usage_changes.request_recount();
  if (record.cache_tree == 0) {
    set_tree(record, tree, 1);
    return {};
  }
  record.set_file_state(&InodeFileState::is_shared_by_trees, 1);
  const TreeUsage usage = StoredUsage::make(record).get_tree_usage();
  context.usage_changes.add_change(tree, usage);
  return check_file_size(context, tree, usage.block_count);
}

void count_removed_name(Context& context, Inode& inode, uint16_t tree, uint32_t other_link_count) {
  InodeRecord& record = inode.record;
  const StoredUsage usage = StoredUsage::make(record);
  if (tree == 0 || !record.can_be_evicted()) return;
  const uint32_t extra_link_count = record.get_file_state().extra_tree_link_count;
  if (record.cache_tree != tree) {
    context.usage_changes.add_change(tree, TreeUsage{} - usage.get_tree_usage());
    const uint32_t known_link_count = record.cache_tree == 0 ? 0 : extra_link_count + 1;
    if (other_link_count > known_link_count) context.usage_changes.request_recount();
  } else if (extra_link_count > 0) {
    set_tree(record, tree, extra_link_count);
  } else if (other_link_count > 0) {
    record.cache_tree = 0;
  }
}

Result<void> repair_file_trees(Volume& volume, const std::stop_token& stop_token, uint16_t tree,
                               ChangeTimes& change_times, std::vector<CountedFile> files) {
  if (volume.is_read_only()) return {};
  std::erase_if(files, [tree](const CountedFile& file) {
    InodeRecord record = file.record;
    return !repair_record(record, tree, file.name_count);
  });
  size_t group_size = kRepairsPerCommit;
  for (std::span<const CountedFile> remainder = files; !remainder.empty();) {
    auto group = remainder.first(std::min(remainder.size(), group_size));
    const auto result =
        volume.run({.stop_token = stop_token}, Access::kReclaim, [&](Context& context) {
          if (context.txn.get_conflict_count() > 2) group = group.first(1);
          return repair_group(context, tree, change_times, group);
        });
    if (!result) {
      // As in an eviction, a full pool or a damaged file must not block the other files.
      const Error& error = result.error();
      if (error.code != ENOSPC && !is_damage(error)) return tl::make_unexpected(error);
      if (std::exchange(group_size, 1) > 1) continue;
    }
    remainder = remainder.subspan(group.size());
  }
  return {};
}

}  // namespace poolfs
