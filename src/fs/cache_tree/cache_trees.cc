#include "fs/cache_tree/cache_trees.h"

#include <algorithm>

#include "fs/directory/distribution.h"
#include "fs/inode/permissions.h"
#include "fs/usage/tree_records.h"

namespace poolfs {
namespace {

bool is_tree_root(const Inode& inode, const Inode& parent) {
  const uint16_t tree = inode.record.cache_tree;
  return inode.is_directory() && tree != 0 && tree != parent.record.cache_tree;
}

std::string_view get_short_name(const DirectoryLabel& label) {
  return view_short_name(label.short_name);
}

void add_path_directory(PathDirectories* path, InodeNumber directory) {
  if (path != nullptr && std::ranges::count(*path, directory, &PathDirectory::number) == 0) {
    path->push_back({directory});
  }
}

// Returns the depth of `directory` below the root of its tree, up to kUnrecognizedDepth.
Result<uint32_t> load_tree_depth(Context& context, const Inode& start, PathDirectories* path) {
  InodeRecord directory = start.record;
  uint32_t depth = 0;
  for (uint32_t count = 0; depth < kUnrecognizedDepth && directory.number != kRootInode; ++count) {
    if (count > kUnrecognizedDepth) return kUnrecognizedDepth;
    const InodeRecord parent =
        TRY(load_unrecovered_inode(context, directory.parent, start.get_partition())).record;
    if (parent.cache_tree != directory.cache_tree) break;
    add_path_directory(path, directory.number);
    depth += count_layout_levels(get_short_name(directory.get_label()));
    directory = parent;
  }
  return depth;
}

// Returns the depth of `directory` below `scope.root`, or nothing if it may be elsewhere. A depth
// from kUnrecognizedDepth on is not exact.
Result<std::optional<uint32_t>> load_scope_depth(Context& context, const Inode& start,
                                                 const EntryScope& scope, PathDirectories& path) {
  InodeRecord directory = start.record;
  // The directory move word guards all further ancestors, so the write set stays bounded.
  constexpr uint32_t kMaxGuardedDepth = 32;
  const PoolOffset move_word = context.layout.get_directory_move_word();
  uint32_t layout_depth = 0;
  for (uint32_t depth = 0; directory.number != scope.root; ++depth) {
    if (directory.number == kRootInode || depth == kMaxAncestorCount) return std::nullopt;
    if (depth < kMaxGuardedDepth) add_path_directory(&path, directory.number);
    if (depth == kMaxGuardedDepth) {
      TRY(context.txn.add_to_write_set(move_word));
      if (TRY(context.txn.load(move_word)) == scope.move_count) return kUnrecognizedDepth;
    }
    layout_depth += count_layout_levels(get_short_name(directory.get_label()));
    directory =
        TRY(load_unrecovered_inode(context, directory.parent, start.get_partition())).record;
  }
  return layout_depth;
}

// A directory of the base image, or of an earlier version, has its name only in its parent.
Result<ShortName> find_short_name(FileSystem& file_system, const Caller& caller,
                                  const InodeRecord& directory) {
  const ShortName stored_name = directory.get_label().short_name;
  if (is_short_name_known(stored_name) || directory.number == kRootInode) return stored_name;
  const Listing listing =
      TRY(file_system.list_directory({.stop_token = caller.stop_token}, directory.parent));
  for (const DirectoryEntry& entry : listing.entries) {
    if (entry.inode == directory.number) return make_short_name(entry.name);
  }
  return make_error(ENOENT);
}

}  // namespace

CacheEntryKind get_cache_entry_kind(const InodeRecord& file, const InodeRecord& directory,
                                    const DirectoryLabel& parent_label, std::string_view name,
                                    uint32_t directory_depth) {
  const DirectoryLabel label = directory.get_label();
  return classify_cache_entry({.parent_name = get_short_name(parent_label),
                               .directory_name = get_short_name(label),
                               .file_name = name,
                               .file_mode = file.mode,
                               .is_directory_independent = directory.is_independent(),
                               .is_published = file.parent == directory.number,
                               .directory_depth = directory_depth});
}

Result<CacheEntryKind> load_cache_entry_kind(Context& context, const Inode& file,
                                             const Inode& directory, std::string_view name,
                                             PathDirectories* path) {
  const Inode parent =
      TRY(load_unrecovered_inode(context, directory.record.parent, directory.get_partition()));
  const auto get_kind = [&](uint32_t depth) {
    return get_cache_entry_kind(file.record, directory.record, parent.record.get_label(), name,
                                depth);
  };
  const CacheEntryKind kind = get_kind(0);
  if (kind == get_kind(kUnrecognizedDepth)) return kind;
  add_path_directory(path, directory.record.number);
  add_path_directory(path, parent.record.number);
  return get_kind(TRY(load_tree_depth(context, directory, path)));
}

Result<bool> is_entry_in_scope(Context& context, const Inode& file, const Inode& directory,
                               std::string_view name, const EntryScope& scope,
                               PathDirectories& path) {
  InodeRecord record = directory.record;
  const std::optional<uint32_t> scope_depth =
      TRY(load_scope_depth(context, directory, scope, path));
  if (!scope_depth || file.is_directory()) return scope_depth.has_value();
  add_path_directory(&path, record.number);
  add_path_directory(&path, record.parent);
  const auto get_label = [](const InodeRecord& inode, const ShortName& scanned_name) {
    DirectoryLabel label = inode.get_label();
    if (!is_short_name_known(label.short_name)) label.short_name = scanned_name;
    return label;
  };
  record.set_label(get_label(record, scope.directory_name));
  const DirectoryLabel parent_label = get_label(
      TRY(load_unrecovered_inode(context, record.parent, directory.get_partition())).record,
      scope.parent_name);
  const uint32_t depth =
      record.cache_tree == 0 ? *scope_depth : TRY(load_tree_depth(context, directory, &path));
  return get_cache_entry_kind(file.record, record, parent_label, name, depth) !=
         CacheEntryKind::kNone;
}

Result<void> check_cache_tree_boundary(const Inode& directory, const Inode& old_parent,
                                       const Inode& new_parent) {
  const uint16_t tree = directory.record.cache_tree;
  if (is_tree_root(directory, old_parent) ||
      (tree == old_parent.record.cache_tree && tree == new_parent.record.cache_tree)) {
    return {};
  }
  return make_error(EXDEV);
}

Result<bool> should_distribute_child(Context& context, const Inode& parent, std::string_view name,
                                     bool exists,
                                     const std::function<Result<void>()>& before_broadcast) {
  constexpr uint32_t kMaxDepth = 3;
  constexpr int64_t kMaxChildCount = 16;
  // A longer name is a digest, and its directory holds one cache entry.
  constexpr size_t kMaxLength = 32;
  if (!parent.is_distributed() || parent.record.cache_tree == 0 || name.size() > kMaxLength)
    return false;
  const int64_t limit = kMaxChildCount + (exists ? 1 : 0);
  return TRY(load_tree_depth(context, parent, nullptr)) < kMaxDepth &&
         TRY(estimate_subdirectory_count(context, parent, limit, before_broadcast)) < limit;
}

void set_directory_name(Inode& directory, std::string_view name) {
  directory.name = name;
  directory.record.set_label({make_short_name(name), directory.record.get_label().is_independent});
}

// Only the owner or root freezes a file, and only one with a single link. Otherwise a user could
// link another user's file into a tree and make it immutable, or programs could be writing to it
// under its other name.
Result<bool> should_freeze_file(Context& context, const Inode& inode, const Inode& directory,
                                std::string_view name) {
  const InodeRecord& record = inode.record;
  return directory.record.cache_tree != 0 && S_ISREG(record.mode) && record.link_count == 1 &&
         (context.caller.uid == record.uid || is_superuser(context.caller)) &&
         TRY(load_cache_entry_kind(context, inode, directory, name)) == CacheEntryKind::kWriteOnce;
}

void assign_cache_tree(Inode& inode, const Inode& new_parent, bool should_freeze) {
  InodeRecord& record = inode.record;
  record.cache_tree = new_parent.record.cache_tree;
  if (should_freeze) record.set_flag(kImmutable);
}

void mark_published_file(Inode& file, const Inode& directory) {
  const bool is_in_tree = directory.record.cache_tree != 0;
  if (is_in_tree) file.record.parent = directory.record.number;
  assign_cache_tree(file, directory, /*should_freeze=*/is_in_tree);
}

Result<void> release_cache_tree(Context& context, const Inode& inode, const Inode& parent) {
  if (!is_tree_root(inode, parent)) return {};
  return remove_tree_records(context, inode.record.cache_tree);
}

Result<DirectoryPosition> FileSystem::get_directory_position(const Caller& caller,
                                                             InodeNumber directory) {
  DirectoryPosition position{.scope = {directory}};
  InodeRecord record;
  InodeRecord parent;
  TRY(volume_->run(caller, Access::kRead, [&](Context& context) -> Result<void> {
    const Inode inode = TRY(load_directory(context, directory));
    record = inode.record;
    parent = TRY(load_unrecovered_inode(context, record.parent)).record;
    position.tree_depth =
        record.cache_tree == 0 ? 0 : TRY(load_tree_depth(context, inode, nullptr));
    position.scope.move_count =
        TRY(context.txn.load_unvalidated(context.layout.get_directory_move_word()));
    return {};
  }));
  position.scope.directory_name = TRY(find_short_name(*this, caller, record));
  position.scope.parent_name = TRY(find_short_name(*this, caller, parent));
  return position;
}

}  // namespace poolfs
