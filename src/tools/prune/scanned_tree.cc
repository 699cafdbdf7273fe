#include "tools/prune/scanned_tree.h"

#include <sys/stat.h>

#include <cstring>
#include <memory>
#include <set>
#include <span>

#include "common/timestamp.h"
#include "fs/cache_tree/cache_entries.h"
#include "tools/prune/directory_cursor.h"
#include "tools/prune/empty_directories.h"
#include "tools/prune/traversal_queue.h"

namespace poolfs::prune {
namespace {

constexpr size_t kFilesPerTask = 512;

void assign_state(CacheFile& file, const fuse::EntryState& state) {
  file.state = {.inode = state.inode,
                .access_time = state.access_time,
                .modify_time = state.modify_time,
                .change_time = state.change_time,
                .max_last_use_time = state.last_use_time};
  file.last_use_time = estimate_last_use(
      {state.access_time, state.modify_time, state.change_time, state.last_use_time},
      state.pool_time);
  file.block_count = state.block_count;
  file.link_count = state.link_count;
  file.is_published = state.is_published;
}

void append_files(const CacheDirectory& directory, std::vector<CacheFile>& files) {
  for (const char* name = directory.names.c_str(); *name != '\0'; name += strlen(name) + 1) {
    files.push_back({.directory = &directory, .name = name, .state = {}});
  }
}

void assign_preorder_indices(std::deque<CacheDirectory>& directories) {
  std::vector<size_t> subtree_sizes(directories.size(), 1);
  // The first loop leaves each index relative to that of the parent.
  for (size_t index = directories.size() - 1; index > 0; --index) {
    size_t& parent_size = subtree_sizes[directories[index].parent->index];
    directories[index].preorder_index = parent_size;
    parent_size += subtree_sizes[index];
  }
  for (CacheDirectory& directory : directories) {
    if (directory.parent != nullptr) directory.preorder_index += directory.parent->preorder_index;
  }
}

// Moves the names that are no cache entries from the sorted `tree.files` to `tree.other_files`.
void separate_other_files(ScannedTree& tree) {
  std::optional<CacheFile> largest_file;
  for (std::span<CacheFile> files = tree.files; !files.empty();) {
    const std::span<CacheFile> names = take_inode(files);
    const auto other = std::ranges::find_if(names, [](const auto& name) { return !name.is_entry; });
    if (other == names.end()) continue;
    if (other->ignores_use && std::ranges::none_of(names, &CacheFile::is_entry))
      tree.non_entry_inodes.push_back(other->state.inode);
    ++tree.other_files.count;
    tree.other_files.byte_count += other->block_count * kBlockSize;
    if (!largest_file || other->block_count > largest_file->block_count) largest_file = *other;
    // Evicting the inode's entries frees no block.
    for (CacheFile& name : names) name.block_count = 0;
  }
  if (largest_file) tree.other_files.largest_path = largest_file->get_path();
  std::erase_if(tree.files, [](const CacheFile& file) { return !file.is_entry; });
}

class TreeScanner {
 public:
  TreeScanner(const DirectoryHandle& root, size_t thread_count, const ScanObserver& observer,
              const OriginFilter& filter)
      : root_(root), thread_count_(thread_count), observer_(observer), filter_(filter) {}

  Result<ScannedTree> scan_tree() {
    const DirectoryPosition position = TRY(root_.get_directory_position());
    mount_points_ = TRY(root_.find_mount_points());
    CacheDirectory& root = tree_.directories.emplace_back();
    root.layout_depth = position.tree_depth;
    root.scope = position.scope;
    TraversalQueue queue(root);
    TRY(run_tasks_with_cursors(root_, thread_count_, thread_count_, [&](size_t, auto& cursor) {
      return queue.visit_directories([&](CacheDirectory& directory, TraversalQueue::Stack& stack) {
        return skip_local_error(directory, scan_directory(cursor, directory, stack));
      });
    }));
    assign_preorder_indices(tree_.directories);
    mark_removable_directories(tree_.directories);
    TRY(scan_large_directories());
    std::erase_if(tree_.files, [](const CacheFile& file) { return file.link_count == 0; });
    std::ranges::sort(tree_.files, {}, [](const CacheFile& file) {
      return std::pair(file.last_use_time, file.state.inode);
    });
    separate_other_files(tree_);
    return std::move(tree_);
  }

 private:
  // Reports a local error, and passes on any other.
  Result<void> skip_local_error(const CacheDirectory& directory, Result<void> result) {
    if (result) return {};
    if (result.error().code == ENOENT) {
      const std::scoped_lock lock(mutex_);
      tree_.has_missing_name = tree_.has_missing_directory = true;
      tree_.incomplete_directories.insert(directory.inode);
      return {};
    }
    if (!is_local_error(result.error())) return result;
    observer_.report_failure(directory.get_path(), result.error());
    return {};
  }

  // The cursor opens by name, and that name may refer to another directory by now.
  void verify_directory(const DirectoryHandle& handle, const CacheDirectory& directory) {
    if (filter_.is_empty() || directory.parent == nullptr) return;
    if (handle.load_serial_number() == directory.serial_number) return;
    const std::scoped_lock lock(mutex_);
    tree_.has_missing_directory = true;
  }

  // Leaves the files of a large directory to scan_large_directories().
  Result<void> scan_directory(DirectoryCursor& cursor, CacheDirectory& directory,
                              TraversalQueue::Stack& stack) {
    DirectoryHandle& handle = *TRY(cursor.open_directory(directory));
    verify_directory(handle, directory);
    const fuse::EntryState state = TRY(read_entry_state(handle, "."));
    directory.inode = state.inode;
    directory.change_time = get_directory_time(state);
    directory.mode = state.mode;
    directory.uid = state.uid;
    directory.gid = state.gid;
    directory.cache_tree = state.cache_tree;
    if (const CacheDirectory* parent = directory.parent) {
      directory.layout_depth = parent->cache_tree == state.cache_tree
                                   ? parent->layout_depth + count_layout_levels(directory.name)
                                   : 0;
      directory.scope = parent->scope;
      directory.scope.parent_name =
          std::exchange(directory.scope.directory_name, make_short_name(directory.name));
    }
    directory.is_independent = state.is_independent;
    size_t file_count = 0;
    TRY(handle.read_entries([&](const DirectoryEntry& entry) {
      ++directory.entry_count;
      if (S_ISDIR(entry.type)) {
        stack.push_back(&add_directory(directory, entry));
        if (is_mount_point(directory, entry)) add_covered_directory(handle, entry);
      } else if (entry.serial_number >= kFirstOverlaySerialNumber &&
                 !is_mount_point(directory, entry)) {
        directory.names.append(entry.name).push_back('\0');
        ++file_count;
      }
    }));

    std::vector<CacheFile> files;
    if (file_count <= kFilesPerTask) append_files(directory, files);
    if (!files.empty()) TRY(read_file_states(cursor, files));
    const std::scoped_lock lock(mutex_);
    tree_.files.insert(tree_.files.end(), files.begin(), files.end());
    if (file_count > kFilesPerTask) large_directories_.push_back(&directory);
    total_file_count_ += file_count;
    return {};
  }

  bool is_mount_point(const CacheDirectory& parent, const DirectoryEntry& entry) const {
    return !mount_points_.empty() && mount_points_.contains(parent.get_path() + entry.name);
  }

  void add_covered_directory(const DirectoryHandle& parent, const DirectoryEntry& entry) {
    const Result<fuse::EntryState> state = read_entry_state(parent, entry.name);
    const std::scoped_lock lock(mutex_);
    if (state) tree_.covered_directories.insert(state->inode);
  }

  CacheDirectory& add_directory(const CacheDirectory& parent, const DirectoryEntry& entry) {
    const std::scoped_lock lock(mutex_);
    tree_.directories.push_back({.name = entry.name,
                                 .index = tree_.directories.size(),
                                 .depth = parent.depth + 1,
                                 .parent = &parent,
                                 .serial_number = entry.serial_number});
    return tree_.directories.back();
  }

  static bool is_cache_entry(const CacheFile& file, const fuse::EntryState& state) {
    const CacheDirectory& directory = *file.directory;
    return classify_cache_entry({.parent_name = view_short_name(directory.scope.parent_name),
                                 .directory_name = view_short_name(directory.scope.directory_name),
                                 .file_name = file.name,
                                 .file_mode = state.mode,
                                 .is_directory_independent = directory.is_independent,
                                 .is_published = file.is_published,
                                 .directory_depth = directory.layout_depth}) !=
           CacheEntryKind::kNone;
  }

  // `files` are in one directory. One that is gone, special or filtered out keeps a link count of
  // 0.
  Result<void> read_file_states(DirectoryCursor& cursor, std::span<CacheFile> files) {
    DirectoryHandle& handle = *TRY(cursor.open_directory(*files[0].directory));
    // Only a large directory is opened again.
    if (files[0].directory->entry_count > kFilesPerTask)
      verify_directory(handle, *files[0].directory);
    for (CacheFile& file : files) {
      const Result<fuse::EntryState> state = read_entry_state(handle, file.name);
      if (!state && state.error().code == EIO) {
        observer_.report_failure(file.get_path(), state.error());
      } else if (!state && state.error().code != ENOENT) {
        return tl::make_unexpected(state.error());
      } else if (!state) {
        const std::scoped_lock lock(mutex_);
        tree_.has_missing_name = true;
      }
      if (!state || (!S_ISREG(state->mode) && !S_ISLNK(state->mode))) continue;
      if (!filter_.matches_origin(state->origin)) continue;
      assign_state(file, *state);
      file.ignores_use = !filter_.is_empty();
      file.is_entry = is_cache_entry(file, *state);
    }
    observer_.report_scanned_files(files.size());
    return {};
  }

  // Spreads the files of each directory over all threads.
  Result<void> scan_large_directories() {
    std::ranges::sort(large_directories_, {}, &CacheDirectory::preorder_index);
    tree_.files.reserve(total_file_count_);
    std::vector<std::span<CacheFile>> tasks;
    for (const CacheDirectory* directory : large_directories_) {
      const size_t first = tree_.files.size();
      append_files(*directory, tree_.files);
      for (size_t index = first; index < tree_.files.size(); index += kFilesPerTask) {
        tasks.emplace_back(&tree_.files[index],
                           std::min(kFilesPerTask, tree_.files.size() - index));
      }
    }
    return run_tasks_with_cursors(root_, tasks.size(), thread_count_,
                                  [&](size_t index, DirectoryCursor& cursor) {
                                    return skip_local_error(*tasks[index][0].directory,
                                                            read_file_states(cursor, tasks[index]));
                                  });
  }

  const DirectoryHandle& root_;
  size_t thread_count_;
  const ScanObserver& observer_;
  const OriginFilter& filter_;
  std::set<std::string> mount_points_;
  std::mutex mutex_;  // Guards the next three members during the traversal.
  ScannedTree tree_;
  std::vector<const CacheDirectory*> large_directories_;
  size_t total_file_count_ = 0;
};

}  // namespace

std::string CacheDirectory::get_path() const {
  std::string path;
  for (const CacheDirectory* directory = this; directory->depth > 0;
       directory = directory->parent) {
    path.append("/").append(directory->name.rbegin(), directory->name.rend());
  }
  std::ranges::reverse(path);
  return path;
}

std::unordered_set<InodeNumber> ScannedTree::list_directory_inodes() const {
  std::unordered_set<InodeNumber> inodes;
  for (const CacheDirectory& directory : directories) {
    if (directory.inode != InodeNumber{}) inodes.insert(directory.inode);
  }
  return inodes;
}

Result<ScannedTree> scan_cache_tree(const DirectoryHandle& root, size_t thread_count,
                                    const ScanObserver& observer, const OriginFilter& filter) {
  return TreeScanner(root, thread_count, observer, filter).scan_tree();
}

Result<fuse::EntryState> read_entry_state(const DirectoryHandle& directory, std::string_view name) {
  auto state = directory.get_entry_state(name);
  if (!state) return make_lookup_error(state.error().code);
  return state;
}

Timestamp get_directory_time(const fuse::EntryState& state) {
  return discard_future_time(std::max<Timestamp>(std::min(state.modify_time, state.change_time), 0),
                             state.pool_time);
}

bool is_local_error(const Error& error) {
  return error.code == EACCES || error.code == EPERM || error.code == EIO;
}

}  // namespace poolfs::prune
