#include "frontend/run/authorization/reachable_directories.h"

namespace poolfs::run {
namespace {

constexpr size_t kMaxCachedDirectoryCount = 1024;

}  // namespace

// A lookup of ".." checks the search permission of the directory that it leaves.
Result<void> ReachableDirectories::check_directory(const Caller& caller, InodeNumber directory) {
  if (directory == kRootInode || checked_directories_.contains(directory)) return {};
  InodeNumber ancestor = directory;
  for (size_t depth = 0; depth <= kMaxAncestorCount; ++depth) {
    const Result<Attributes> parent = file_system_.lookup(caller, ancestor, "..");
    if (!parent) break;
    if (ancestor == kRootInode || checked_directories_.contains(ancestor)) {
      if (checked_directories_.size() == kMaxCachedDirectoryCount) checked_directories_.clear();
      checked_directories_.insert(directory);
      return {};
    }
    ancestor = parent->inode;
  }
  return request_fallback();
}

}  // namespace poolfs::run
