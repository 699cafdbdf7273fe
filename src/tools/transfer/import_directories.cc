#include "tools/transfer/import_directories.h"

#include <sys/stat.h>

#include "common/os/environment.h"
#include "common/thread/parallel_tasks.h"
#include "fs/transfer_support.h"
#include "tools/transfer/import_eviction_rules.h"
#include "tools/transfer/import_tokens.h"

namespace poolfs {

Result<void> retry_after_fence(const std::function<Result<void>()>& step) {
  for (size_t attempt_count = 1;; ++attempt_count) {
    Result<void> result = step();
    if (!is_transient_io_error(result) || attempt_count == kMaxTransientErrorCount) return result;
  }
}

Result<void> retry_after_removal(const std::function<Result<void>(bool)>& step) {
  constexpr int kMaxAttemptCount = 20;
  for (int attempt_count = 1;; ++attempt_count) {
    Result<void> result = retry_after_fence([&] { return step(attempt_count > 1); });
    if (!has_vanished(result) || attempt_count == kMaxAttemptCount) return result;
  }
}

Result<void> ImportDirectories::add_directory(const ArchiveEntry& entry) {
  return retry_after_removal([&](bool is_retry) -> Result<void> {
    if (is_retry) TRY(restore_removed_parents(entry.path));
    return try_add_directory(entry);
  });
}

Result<void> ImportDirectories::restore_removed_parents(std::string_view path) {
  std::vector<ArchiveEntry> entries;
  for (; path != kRootEntryPath; path = get_entry_parent(path)) {
    const Directory parent = TRY(find_parent(path));
    const Result<Attributes> current = file_system_.get_attributes({}, parent.inode);
    if (parent.is_tree_root || (!has_vanished(current) && TRY(current).link_count > 0)) break;
    entries.push_back({.path = std::string(get_entry_parent(path)),
                       .attributes = parent.source,
                       .extended_attributes = parent.extended_attributes});
  }
  for (; !entries.empty(); entries.pop_back()) TRY(try_add_directory(entries.back()));
  return {};
}

Result<void> ImportDirectories::try_add_directory(const ArchiveEntry& entry) {
  const Directory parent =
      entry.path == kRootEntryPath ? Directory{} : TRY(find_parent(entry.path));
  const std::string_view name = get_entry_name(entry.path);
  if (TRY(is_token_table(file_system_, entry.path)))
    return make_error(EEXIST, "it is a directory, and this pool has its token table there");
  if (entry.replaces_base_entry) TRY(displace_sealed_links(entry.path));
  const EvictionRules rules = TRY(merge_eviction_rules(file_system_, parent.inode, entry));
  for (const std::string& text : rules.omissions) add_omission(text);
  if (!rules.notice.empty()) add_notice(rules.notice);
  const auto restore_directory = [&] {
    return restorer_.restore_directory(parent.inode, name, entry.is_tree_root,
                                       rules.is_independent);
  };
  Result<InodeNumber> result = restore_directory();
  if (!result && result.error().code == ENOTDIR) {
    TRY(file_system_.unlink({}, parent.inode, name));
    result = restore_directory();
  }
  const InodeNumber inode = TRY(std::move(result));
  if (entry.is_tree_root) TRY(TransferSupport::distribute_path(file_system_, {}, inode));
  const bool is_sealed = TRY(file_system_.get_attributes({}, inode)).is_sealed;
  if (!is_sealed) TRY(restore_attributes(inode, entry, rules.max_size));
  const std::lock_guard lock(mutex_);
  const bool has_budget = entry.is_tree_root ? rules.max_size != 0 : parent.has_budget;
  directories_[entry.path] = {inode, entry.is_tree_root, has_budget, entry.attributes,
                              entry.extended_attributes};
  if (entry.is_tree_root && has_budget) roots_with_budget_.push_back(inode);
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

Result<bool> ImportDirectories::has_budget(std::string_view path) {
  return TRY(find_parent(path)).has_budget;
}

void ImportDirectories::add_omission(std::string text) {
  const std::lock_guard lock(mutex_);
  omissions_.insert(std::move(text));
}

void ImportDirectories::add_notice(std::string text) {
  const std::lock_guard lock(mutex_);
  notices_.insert(std::move(text));
}

Result<bool> ImportDirectories::evict_entries() {
  bool has_evicted = false;
  for (const InodeNumber root : roots_with_budget_)
    has_evicted |= TRY(restorer_.evict_entries(root));
  return has_evicted;
}

Result<ImportDirectories::BaseTree> ImportDirectories::list_base_tree(std::string_view path) {
  const InodeNumber parent = TRY(find_parent_inode(path));
  const std::string name(get_entry_name(path));
  const InodeNumber top = TRY(file_system_.lookup({}, parent, name)).inode;
  if (TRY(TransferSupport::is_traversed(file_system_, {}, top))) {
    return make_error(EISDIR, "a sealed link of this pool leads through a directory of that name");
  }
  BaseTree tree{.names = {{parent, {name, top, S_IFDIR}}}};
  for (size_t index = 0; index < tree.names.size(); ++index) {
    const InodeNumber inode = tree.names[index].second.inode;
    if (index > 0 && !is_base_inode(inode)) {
      return make_error(EISDIR, "this pool has a directory of that name, which is not empty");
    }
    const Attributes attributes = TRY(file_system_.get_attributes({}, inode));
    if (attributes.is_pinned) {
      return make_error(EISDIR, "this pool has a pinned directory of that name");
    }
    tree.has_sealed_file |= attributes.is_sealed;
    if (!S_ISDIR(attributes.mode)) continue;
    Listing listing = TRY(file_system_.list_directory({}, inode));
    for (DirectoryEntry& entry : listing.entries) tree.names.emplace_back(inode, std::move(entry));
  }
  return tree;
}

Result<void> ImportDirectories::displace_directory(std::string_view path, const BaseTree& tree) {
  const auto& [parent, top] = tree.names.front();
  // Random, since the export of a restored pool has such names too.
  const std::string new_name =
      fmt::format(".base-{:x}", get_system_environment().generate_random());
  TRY(file_system_.rename({}, parent, top.name, parent, new_name, RenameMode::kNoReplace));
  add_notice(fmt::format("moved a base directory to {}/{}, since it holds a link to a sealed file",
                         get_entry_parent(path), new_name));
  return {};
}

Result<void> ImportDirectories::displace_sealed_links(std::string_view path) {
  const Result<BaseTree> tree = list_base_tree(path);
  if (!tree && (tree.error().code == ENOENT || tree.error().code == EISDIR)) return {};
  return TRY(tree).has_sealed_file ? displace_directory(path, *tree) : Result<void>();
}

Result<void> ImportDirectories::remove_base_directory(std::string_view path) {
  BaseTree tree = TRY(list_base_tree(path));
  if (tree.has_sealed_file) return displace_directory(path, tree);
  if (TRY(has_own_files(file_system_, tree.names.front().second.inode)))
    return make_error(EISDIR, "this pool has a directory of that name, with changed files");
  for (; !tree.names.empty(); tree.names.pop_back()) {
    const auto& [directory, entry] = tree.names.back();
    TRY(S_ISDIR(entry.type)
            ? file_system_.remove_directory({}, directory, entry.name)
            : TransferSupport::unlink_inode(file_system_, {}, directory, entry.name, entry.inode,
                                            /*requires_base_state=*/true));
  }
  return {};
}

Result<void> ImportDirectories::restore_attributes(InodeNumber directory, const ArchiveEntry& entry,
                                                   uint64_t max_size) {
  const Attributes& source = entry.attributes;
  const auto result = file_system_.set_attributes(
      {}, directory, {.mode = source.mode, .uid = source.uid, .gid = source.gid});
  if (!result && result.error().code == EBUSY) {
    // The files below it must not become accessible to further users.
    const Attributes target = TRY(file_system_.get_attributes({}, directory));
    if (target.uid != source.uid || target.gid != source.gid ||
        ((target.mode ^ source.mode) & ~(source.mode & ACCESSPERMS)) != 0) {
      return make_error(EBUSY, "it is pinned in this pool, with another owner or mode");
    }
    add_omission(fmt::format("the mode {:o} of {}: it is pinned in this pool with {:o}",
                             source.mode & ALLPERMS, entry.path, target.mode & ALLPERMS));
  } else {
    TRY(result);
  }
  TRY(import_extended_attributes(file_system_, entry, directory));
  if (!entry.is_tree_root) return {};
  CacheTreeOptions options{.label = entry.label};
  if (max_size != 0) options.max_size = max_size;
  return restorer_.set_tree_options(directory, options);
}

Result<void> ImportDirectories::complete_directories() {
  std::vector<const decltype(directories_)::value_type*> items;
  items.reserve(directories_.size());
  for (const auto& item : directories_) items.push_back(&item);
  const auto restore_directory = [&](const Directory& directory) -> Result<void> {
    const Attributes& source = directory.source;
    if (TRY(file_system_.get_attributes({}, directory.inode)).is_sealed) return {};
    // Every nested tree exists by now. This adds the directories that only this pool has, and
    // counts the files that were here before.
    if (directory.is_tree_root) TRY(file_system_.create_cache_tree({}, directory.inode));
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
    const Result<void> result =
        retry_after_fence([&] { return restore_directory(items[index]->second); });
    // Another host has removed the directory.
    if (has_vanished(result)) return {};
    return add_entry_path(items[index]->first, result);
  });
}

}  // namespace poolfs
