#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "poolfs/types.h"

namespace poolfs::fuse {

// Which owners on this host may hold fcntl locks on which inodes, so that a close() asks the pool
// to unlock only when there can be a lock. Thread-safe.
class LockOwners {
 public:
  void add_owner(InodeNumber inode, uint64_t owner, uint64_t handle_id) {
    const std::scoped_lock lock(mutex_);
    holders_[inode].emplace(owner, handle_id);
    inode_count_ = holders_.size();
  }

  // Returns false if `owner` was not recorded for `inode`.
  bool remove_owner(InodeNumber inode, uint64_t owner) {
    return remove_holders(inode, [&](const Holder& holder) { return holder.first == owner; });
  }

  void remove_handle(InodeNumber inode, uint64_t handle_id) {
    remove_holders(inode, [&](const Holder& holder) { return holder.second == handle_id; });
  }

 private:
  using Holder = std::pair<uint64_t, uint64_t>;  // An owner, and a handle that it locked through.

  template <typename Predicate>
  bool remove_holders(InodeNumber inode, Predicate predicate) {
    if (inode_count_ == 0) return false;
    const std::scoped_lock lock(mutex_);
    const auto position = holders_.find(inode);
    if (position == holders_.end()) return false;
    const size_t removed_count = std::erase_if(position->second, predicate);
    if (position->second.empty()) holders_.erase(position);
    inode_count_ = holders_.size();
    return removed_count > 0;
  }

  std::atomic<size_t> inode_count_ = 0;
  std::mutex mutex_;
  std::map<InodeNumber, std::set<Holder>> holders_;
};

}  // namespace poolfs::fuse
