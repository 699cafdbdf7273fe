// The files below the directory that prune works on.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "fuse/ioctl.h"

namespace poolfs::prune {

struct CacheDirectory {
  std::string path;     // Relative to the root: empty, or with a trailing slash.
  std::string names{};  // Of its files, each NUL-terminated.
  size_t entry_count = 0;
  size_t index = 0;                        // In CacheTree::directories.
  const CacheDirectory* parent = nullptr;  // Null for the root.
  InodeNumber inode{};                     // 0 if the directory could not be listed.
  Timestamp change_time = 0;               // From get_directory_time().
  uint32_t mode = 0;
  uint32_t uid = 0;
  bool is_removable = false;  // Once it is empty.
};

// One name of a regular file or symbolic link, as the scan saw it.
struct CacheFile {
  const CacheDirectory* directory = nullptr;
  const char* name = nullptr;
  UnlinkCondition state;
  Timestamp last_use_time = 0;  // In pool time, and never later than the scan.
  uint32_t block_count = 0;
  uint32_t link_count = 0;

  std::string get_path() const { return directory->path + name; }
};

struct CacheTree {
  std::deque<CacheDirectory> directories;
  // Least recently used first, in an order on which all hosts agree. The names of one inode are
  // adjacent.
  std::vector<CacheFile> files;
};

// Both are called from any thread.
struct ScanObserver {
  std::function<void(size_t file_count)> report_scanned_files;  // Since the last call.
  std::function<void(const std::string& path, const Error& error)> report_failure;
};

// Leaves out the files of the base image, other mounts, and what symbolic links point to. A
// directory that cannot be read is reported and skipped.
Result<CacheTree> scan_cache_tree(int root_fd, size_t thread_count, const ScanObserver& observer);

// Fails with ENOENT if `directory` is gone, or if its path now has a symbolic link or a mount
// point.
Result<FileDescriptor> open_cache_directory(int root_fd, const CacheDirectory& directory);

// Returns the current state of `file`. Fails with ENOENT if its name is gone or is not evictable.
Result<CacheFile> read_file_state(int directory_fd, CacheFile file);

// The time of the latest change of a directory, which `touch` can lower but not raise.
Timestamp get_directory_time(const fuse::EntryState& state);

// True if `error` concerns one file or directory, so that pruning can continue without it.
bool is_local_error(const Error& error);

}  // namespace poolfs::prune
