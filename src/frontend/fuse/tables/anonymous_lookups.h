#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <set>
#include <unordered_map>

#include "frontend/fuse/tables/node_table.h"
#include "frontend/fuse/tables/thread_table.h"

namespace poolfs::fuse {

// The name under which a LOOKUP with kAnonymousThreadId last found each inode, while that name may
// be the source of a running rename. Those callers overwrite each other's ThreadRecord.
// Thread-safe.
class AnonymousLookups {
 public:
  bool is_empty() const { return is_empty_; }

  // The node must have been added to the NodeTable.
  void record_name(const BindingKey& key, InodeNumber inode) {
    const std::scoped_lock lock(mutex_);
    erase_inode(inode);
    const FoundName& name = names_[inode] = {key.parent_id, std::string(key.name), inode};
    inodes_.emplace(name.get_key(), inode);
    is_empty_ = false;
  }

  std::optional<FoundName> find_other_name(const BindingKey& key, InodeNumber inode) {
    const std::scoped_lock lock(mutex_);
    const auto position = names_.find(inode);
    if (position == names_.end() || position->second.get_key() == key) return std::nullopt;
    return position->second;
  }

  // For a request that holds the kernel's lock of the parent, which excludes any other rename.
  void remove_name(const BindingKey& key) {
    if (is_empty_) return;
    const std::scoped_lock lock(mutex_);
    auto position = inodes_.lower_bound({key, InodeNumber{}});
    while (position != inodes_.end() && position->first == key) erase_inode((position++)->second);
  }

  void remove_inode(InodeNumber inode) {
    const std::scoped_lock lock(mutex_);
    erase_inode(inode);
  }

  void remove_if_forgotten(InodeNumber inode, NodeTable& nodes) {
    const std::scoped_lock lock(mutex_);
    if (!nodes.has_inode(inode)) erase_inode(inode);
  }

 private:
  void erase_inode(InodeNumber inode) {
    const auto position = names_.find(inode);
    if (position == names_.end()) return;
    inodes_.erase({position->second.get_key(), inode});
    names_.erase(position);
    is_empty_ = names_.empty();
  }

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::unordered_map<InodeNumber, FoundName> names_;
  std::set<std::pair<BindingKey, InodeNumber>> inodes_;  // Each key views a name of `names_`.
};

}  // namespace poolfs::fuse
