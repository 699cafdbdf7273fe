#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

#include "poolfs/types.h"

namespace poolfs {

// The handles for which one incarnation has entries among the locks of `inode`, after a commit.
struct LockingHandles {
  InodeNumber inode{};
  uint64_t incarnation = 0;
  std::vector<uint32_t> handle_numbers;
};

// This host's handles that hold a lock, from its grant until the release of their last one. The
// pool cannot supply this after a fence, since it drops the entries of a dead incarnation.
// Thread-safe.
class HeldLocks {
 public:
  // Follows the commit of a grant. A handle that has lost a lock keeps that state.
  void record_grant(InodeNumber inode, uint32_t handle_number, uint64_t incarnation) {
    const std::scoped_lock lock(mutex_);
    Holder& holder = holders_.try_emplace({inode, handle_number}, incarnation).first->second;
    if (holder.incarnation != incarnation) holder.incarnation = kSeveralIncarnations;
    holder.grant_index = grant_count_++;
  }

  uint64_t get_grant_count() const {
    const std::scoped_lock lock(mutex_);
    return grant_count_;
  }

  // Removes the holders that `remaining` lacks. `grant_count` is from before its transaction, which
  // may have preceded any later grant.
  void record_releases(const LockingHandles& remaining, uint64_t grant_count) {
    const std::scoped_lock lock(mutex_);
    auto position = holders_.lower_bound({remaining.inode, 0});
    while (position != holders_.end() && position->first.first == remaining.inode) {
      const auto& [key, holder] = *position;
      const bool is_released = holder.incarnation == remaining.incarnation &&
                               holder.grant_index < grant_count &&
                               std::ranges::count(remaining.handle_numbers, key.second) == 0;
      position = is_released ? holders_.erase(position) : std::next(position);
    }
  }

  void remove_handle(InodeNumber inode, uint32_t handle_number) {
    const std::scoped_lock lock(mutex_);
    holders_.erase({inode, handle_number});
  }

  // True if the handle holds a lock that another incarnation than `incarnation` has set.
  bool has_lost_lock(InodeNumber inode, uint32_t handle_number, uint64_t incarnation) const {
    const std::scoped_lock lock(mutex_);
    const auto position = holders_.find({inode, handle_number});
    return position != holders_.end() && position->second.incarnation != incarnation;
  }

 private:
  static constexpr uint64_t kSeveralIncarnations = 0;

  struct Holder {
    explicit Holder(uint64_t first_incarnation) : incarnation(first_incarnation) {}

    uint64_t incarnation;
    uint64_t grant_index = 0;  // Of its latest grant.
  };

  mutable std::mutex mutex_;
  std::map<std::pair<InodeNumber, uint32_t>, Holder> holders_;
  uint64_t grant_count_ = 0;
};

}  // namespace poolfs
