// The files below the directory that prune works on.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <span>
#include <string>
#include <unordered_set>
#include <utility>
#include <vector>

#include "tools/prune/directory_handle.h"
#include "tools/prune/origin_filter.h"

namespace poolfs::prune {

struct CacheDirectory {
  std::string name;     // Empty for the root.
  std::string names{};  // Of its files, each NUL-terminated.
  size_t entry_count = 0;
  size_t index = 0;                        // In ScannedTree::directories.
  size_t depth = 0;                        // 0 for the root.
  size_t preorder_index = 0;               // In a depth-first traversal of the tree.
  const CacheDirectory* parent = nullptr;  // Null for the root.
  InodeNumber inode{};                     // 0 if the directory could not be listed.
  uint64_t serial_number = 0;              // In the listing of the parent.
  Timestamp change_time = 0;               // From get_directory_time().
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t layout_depth = 0;  // FileLocation::directory_depth.
  EntryScope scope{};         // Of its files.
  uint16_t cache_tree = 0;
  bool is_independent = false;
  bool is_removable = false;  // Once it is empty.

  // Relative to the root: empty, or with a trailing slash.
  std::string get_path() const;
};

// One name of a regular file or symbolic link, as the scan saw it.
struct CacheFile {
  const CacheDirectory* directory = nullptr;
  const char* name = nullptr;
  UnlinkCondition state;
  Timestamp last_use_time = 0;  // In pool time, and never later than the scan.
  uint32_t block_count = 0;
  uint32_t link_count = 0;
  bool is_published = false;
  bool is_entry = false;
  bool ignores_use = false;  // It is to be removed even if it is open, or has been used since.

  std::string get_path() const { return directory->get_path() + name; }
};

// Removes the names of the first inode from `files`, and returns them.
template <typename File>
std::span<File> take_inode(std::span<File>& files) {
  size_t count = 1;
  while (count < files.size() && files[count].state.inode == files[0].state.inode) ++count;
  return std::exchange(files, files.subspan(count)).first(count);
}

// The inodes that have a name that is no cache entry.
struct OtherFiles {
  uint64_t count = 0;
  uint64_t byte_count = 0;
  std::string largest_path{};
};

struct ScannedTree {
  // Without the directories that could not be listed.
  std::unordered_set<InodeNumber> list_directory_inodes() const;

  std::deque<CacheDirectory> directories;  // Parents precede their children.
  // The cache entries, least recently used first, in an order on which all hosts agree. The names
  // of one inode are adjacent.
  std::vector<CacheFile> files;
  OtherFiles other_files;
  // With an origin filter, the matching inodes that have no name that is a cache entry.
  std::vector<InodeNumber> non_entry_inodes;
  std::unordered_set<InodeNumber> covered_directories;  // Another mount hides their content.
  // Those that were listed, and were gone before all of their files had been read.
  std::unordered_set<InodeNumber> incomplete_directories;
  bool has_missing_name = false;  // One was removed or renamed during the scan.
  // A listed directory was gone when it was opened, or, with an origin filter, was another inode.
  bool has_missing_directory = false;
};

// Both are called from any thread.
struct ScanObserver {
  std::function<void(size_t file_count)> report_scanned_files;  // Since the last call.
  std::function<void(const std::string& path, const Error& error)> report_failure;
};

// Leaves out the files that do not match `filter`, those of the base image, other mounts, and what
// symbolic links point to. A directory that cannot be read is reported and skipped.
Result<ScannedTree> scan_cache_tree(const DirectoryHandle& root, size_t thread_count,
                                    const ScanObserver& observer, const OriginFilter& filter = {});

// Fails with ENOENT if `name` is gone.
Result<fuse::EntryState> read_entry_state(const DirectoryHandle& directory, std::string_view name);

// The time of the latest change of a directory, which `touch` can lower but not raise.
Timestamp get_directory_time(const fuse::EntryState& state);

// True if `error` concerns one file or directory, so that pruning can continue without it.
bool is_local_error(const Error& error);

}  // namespace poolfs::prune
