#include "tools/transfer/import_directories.h"

#include <sys/stat.h>

#include "common/thread/parallel_tasks.h"

namespace poolfs {

Result<void> ImportDirectories::add_directory(const ArchiveEntry& entry) {
  const Directory parent =
      entry.path == kRootEntryPath ? Directory{} : TRY(find_parent(entry.path));
  const InodeNumber inode = TRY(create_directory(parent, entry));
  const std::lock_guard lock(mutex_);
  directories_[entry.path] = {inode, entry.is_tree_root ? inode : parent.tree_root,
                              entry.attributes};
  return {};
}

Result<ImportDirectories::Directory> ImportDirectories::find_parent(std::string_view path) {
  const std::lock_guard lock(mutex_);
  const auto parent = directories_.find(get_entry_parent(path));
  if (parent == directories_.end()) {
    return make_error(EBADMSG, "its parent is not an earlier directory of the stream");
  }
  return parent->second;
}

Result<InodeNumber> ImportDirectories::find_parent_inode(std::string_view path) {
  return TRY(find_parent(path)).inode;
}

Result<InodeNumber> ImportDirectories::create_directory(const Directory& parent,
                                                        const ArchiveEntry& entry) {
  const std::string_view name = get_entry_name(entry.path);
  if (const auto found = file_system_.lookup({}, parent.inode, name);
      found || found.error().code != ENOENT) {
    const Attributes existing = TRY(found);
    if (!S_ISDIR(existing.mode)) return make_error(ENOTDIR);
    TRY(restore_attributes(existing, entry));
    return existing.inode;
  }
  // A new directory inherits its parent's tree and independence. One that must not is created in
  // an ancestor without them, and is then moved.
  InodeNumber first_parent = parent.inode;
  if (parent.tree_root != InodeNumber{}) {
    if (entry.is_tree_root) {
      first_parent = kRootInode;
    } else if (parent.source.is_independent && !entry.attributes.is_independent) {
      first_parent = parent.tree_root;
    }
  }
  const bool needs_move = first_parent != parent.inode;
  const std::string first_name = needs_move
                                     ? fmt::format(".import-{:x}-{:x}", file_system_.get_time(),
                                                   std::hash<std::string>()(entry.path))
                                     : std::string(name);
  const Attributes created =
      TRY(file_system_.make_directory({}, first_parent, first_name, S_IRWXU));
  Result<void> result;
  if ((entry.is_tree_root && created.cache_tree != 0) ||
      (created.is_independent && !entry.attributes.is_independent)) {
    result = make_error(ENOTSUP, "it would inherit the eviction rules of an enclosing cache tree");
  } else {
    result = restore_attributes(created, entry);
  }
  if (result && needs_move) {
    result = file_system_.rename({}, first_parent, first_name, parent.inode, name,
                                 RenameMode::kNoReplace);
  }
  if (!result) std::ignore = file_system_.remove_directory({}, first_parent, first_name);
  TRY(result);
  return created.inode;
}

Result<void> ImportDirectories::restore_attributes(const Attributes& directory,
                                                   const ArchiveEntry& entry) {
  const Attributes& source = entry.attributes;
  const auto result = file_system_.set_attributes(
      {}, directory.inode, {.mode = source.mode, .uid = source.uid, .gid = source.gid});
  if (!result && result.error().code == EBUSY) {
    return make_error(EBUSY, "it is pinned in this pool, with another owner or mode");
  }
  TRY(result);
  TRY(import_extended_attributes(file_system_, entry, directory.inode));
  if (!entry.is_tree_root && (directory.is_independent || !source.is_independent)) return {};
  CacheTreeOptions options{.is_independent = source.is_independent, .label = entry.label};
  if (entry.max_size != 0) options.max_size = entry.max_size;
  // The declaration is recursive, so repeating it would extend it to directories that were moved
  // in.
  if (directory.is_independent) options.is_independent = false;
  return file_system_.create_cache_tree({}, directory.inode, options);
}

Result<void> ImportDirectories::restore_times_and_pins() {
  std::vector<const decltype(directories_)::value_type*> items;
  items.reserve(directories_.size());
  for (const auto& item : directories_) items.push_back(&item);
  const auto restore_directory = [&](const Directory& directory) -> Result<void> {
    const Attributes& source = directory.source;
    if (source.is_pinned) {
      // Concurrent pins would conflict.
      const std::lock_guard lock(mutex_);
      TRY(file_system_.pin_directory({}, directory.inode));
    }
    TRY(file_system_.set_attributes(
        {}, directory.inode,
        {.access_time = source.access_time, .modify_time = source.modify_time}));
    return {};
  };
  const size_t thread_count = get_transfer_thread_count(file_system_.is_remote());
  return run_parallel_tasks(items.size(), thread_count, [&](size_t index) -> Result<void> {
    const Result<void> result = restore_directory(items[index]->second);
    // Another host has removed the directory.
    if (!result && result.error().code == ESTALE) return {};
    return add_entry_path(items[index]->first, result);
  });
}

}  // namespace poolfs
