#pragma once

#include <mutex>
#include <unordered_map>

#include "direct/path_walk.h"

namespace poolfs::direct {

// The directories at which the paths of a session may start. An inode number proves nothing, since
// it can be guessed. A directory is granted once the process has reached it through the kernel, or
// could reach it by a path from a granted one. Like a descriptor, a grant outlasts a later rename
// or chmod of an ancestor. Thread-safe.
class GrantTable {
 public:
  explicit GrantTable(FileSystem& file_system) : file_system_(file_system) {}

  void add_grant(InodeNumber directory, bool is_writable);
  // Returns whether the mount through which `directory` was granted is writable.
  Result<bool> find_grant(const Caller& caller, InodeNumber directory);

 private:
  std::optional<bool> find_known_grant(InodeNumber directory);

  FileSystem& file_system_;
  std::mutex mutex_;
  std::unordered_map<InodeNumber, bool> kernel_grants_;
  std::unordered_map<InodeNumber, bool> derived_grants_;  // A cache.
};

}  // namespace poolfs::direct
