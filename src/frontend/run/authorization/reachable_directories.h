#pragma once

#include <unordered_set>

#include "frontend/run/server/path_walk.h"

namespace poolfs::run {

// The directories at which the paths of a session may start. An inode number proves nothing, since
// it can be guessed, so the caller must be able to reach the directory from the root. Like a
// descriptor, a successful check outlasts a later rename or chmod of an ancestor.
class ReachableDirectories {
 public:
  explicit ReachableDirectories(FileSystem& file_system) : file_system_(file_system) {}

  // Falls back unless `caller` may search every ancestor of `directory`.
  Result<void> check_directory(const Caller& caller, InodeNumber directory);

 private:
  FileSystem& file_system_;
  std::unordered_set<InodeNumber> checked_directories_;
};

}  // namespace poolfs::run
