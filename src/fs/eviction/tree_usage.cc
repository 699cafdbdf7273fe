#include "fs/eviction/tree_usage.h"

#include "fs/directory/names.h"
#include "fs/directory/placement.h"
#include "fs/inode/file_usage.h"
#include "fs/inode/table_scan.h"
#include "fs/usage/tree_records.h"

namespace poolfs {
namespace {

constexpr size_t kRepairsPerCommit = 32;
// Bounds the read set of detach_file().
constexpr size_t kMaxValidatedNameCount = 16;

struct ExternalName {
  InodeNumber directory{};
  std::string name;
};
using ExternalNames = std::map<InodeNumber, std::vector<ExternalName>>;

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
  const auto directory = load_parent(context, file.directory, file.name);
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
    context.effects.usage_changes.request_recount();
    if (inode.record.cache_tree == tree) return {};
    name_count = 1;
  }
  if (!repair_counting_tree(inode.record, tree, name_count)) return {};
  // The walk has counted the file, so only its growth since then is a change.
  if (std::exchange(inode.stored_usage.tree, inode.record.cache_tree) != inode.record.cache_tree) {
    context.effects.usage_changes.add_change(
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
      keys.push_back({RecordKind::kName, file.directory, file.name, file.name_partition});
    TRY(fetch_entries(context.txn, keys));
  }
  for (const CountedFile& file : group) TRY(repair_file(context, tree, change_times, file));
  return {};
}

// Returns the names outside `tree` of the inodes whose `cache_tree` is `tree`.
Result<ExternalNames> list_external_names(Volume& volume, const Caller& caller, uint16_t tree) {
  std::unordered_set<InodeNumber> inodes;
  TRY(scan_table_records(volume, caller, RecordKind::kInode, [&](std::span<const std::byte> bytes) {
    const auto inode = decode_inode(volume.get_layout(), bytes);
    if (inode && inode->record.cache_tree == tree) inodes.insert(inode->record.number);
  }));
  ExternalNames names;
  TRY(scan_table_records(volume, caller, RecordKind::kName, [&](std::span<const std::byte> bytes) {
    const auto name = decode_name(bytes);
    if (name && inodes.contains(name->record.inode) && !inodes.contains(name->record.parent))
      names[name->record.inode].push_back({name->record.parent, std::string(name->name)});
  }));
  return names;
}

// Changes nothing unless `names`, from a scan that began at `start_time`, are all names of `file`.
Result<void> detach_file(Context& context, uint16_t tree, Timestamp start_time, InodeNumber file,
                         std::span<const ExternalName> names) {
  Inode inode = TRY(load_inode(context, file));
  InodeRecord& record = inode.record;
  if (!record.can_be_evicted() || record.cache_tree != tree || record.link_count != names.size())
    return {};
  if (names.size() > kMaxValidatedNameCount) {
    if (TRY(load_times(context, inode))[kChangeTimeWord] >= start_time) return {};
    names = names.first(kMaxValidatedNameCount);
    context.effects.usage_changes.request_recount();
  }
  for (const ExternalName& external_name : names) {
    const Inode directory = TRY(load_directory(context, external_name.directory));
    const Name name = TRY(find_name(context, directory, external_name.name));
    if (name.inode != file || name.cache_tree == tree) return {};
    // The recount of another tree assigns the file to it.
    if (name.cache_tree != 0) context.effects.usage_changes.request_recount();
  }
  set_counting_tree(record, 0, 1);
  inode.stored_usage.tree = 0;
  // R2: a rename into the tree writes the change time word.
  TRY(context.txn.add_to_write_set(get_inode_word(context.layout, inode, kChangeTimeWord)));
  return store_inode(context, inode);
}

}  // namespace

Result<void> repair_file_trees(Volume& volume, const std::stop_token& stop_token, uint16_t tree,
                               ChangeTimes& change_times, std::vector<CountedFile> files) {
  if (volume.is_read_only()) return {};
  std::erase_if(files, [tree](const CountedFile& file) {
    InodeRecord record = file.record;
    return !repair_counting_tree(record, tree, file.name_count);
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
      if (error.code != ENOSPC && error.kind != ErrorKind::kCorruption)
        return tl::make_unexpected(error);
      if (std::exchange(group_size, 1) > 1) continue;
    }
    remainder = remainder.subspan(group.size());
  }
  return {};
}

Result<void> detach_external_files(Volume& volume, const std::stop_token& stop_token,
                                   uint16_t tree) {
  const Caller caller{.stop_token = stop_token};
  const auto record = TRY(volume.run(caller, Access::kRead, [&](Context& context) {
    return load_tree_record(context.txn, tree);
  }));
  if (!record || record->has_verified_files != 0) return {};
  const Timestamp start_time = volume.get_clock().get_time();
  for (const auto& file : TRY(list_external_names(volume, caller, tree))) {
    const auto result = volume.run(caller, Access::kReclaim, [&](Context& context) {
      return detach_file(context, tree, start_time, file.first, file.second);
    });
    if (!result && result.error().code != ESTALE && !is_corruption(result)) TRY(result);
  }
  return volume.run(caller, Access::kReclaim, [&](Context& context) {
    return store_has_verified_files(context, tree, true);
  });
}

Result<void> store_has_verified_files(Context& context, uint16_t tree, bool has_verified_files) {
  auto record = TRY(load_tree_record(context.txn, tree));
  if (!record) return {};
  record->has_verified_files = has_verified_files ? 1 : 0;
  return store_tree_record(context, *record);
}

}  // namespace poolfs
