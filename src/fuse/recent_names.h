// What the daemon has last told the kernel about a name. A prefetched lookup must not contradict a
// later reply: the kernel would take it for the removal of the entry that it has just created.
#pragma once

#include <array>
#include <chrono>
#include <mutex>

#include "fuse/node_id.h"

namespace poolfs::fuse {

// Thread-safe. Names whose hashes collide only cause needless lookups.
class RecentNames {
 public:
  using Clock = std::chrono::steady_clock;

  // `inode` is 0 for a missing name.
  void add_reply(const BindingKey& key, InodeNumber inode) {
    const uint64_t hash = hash_key(key);
    Slot& slot = slots_[hash % slots_.size()];
    const std::scoped_lock lock(slot.mutex);
    slot.binding = {hash, inode};
    slot.time = Clock::now();
  }
  void add_change(const BindingKey& key) { add_reply(key, InodeNumber{UINT64_MAX}); }

  bool has_contradicting_reply(const BindingKey& key, InodeNumber inode, Clock::time_point since) {
    const uint64_t hash = hash_key(key);
    Slot& slot = slots_[hash % slots_.size()];
    const std::scoped_lock lock(slot.mutex);
    return slot.time >= since && slot.binding != std::pair(hash, inode);
  }

 private:
  struct Slot {
    std::mutex mutex;
    std::pair<uint64_t, InodeNumber> binding;
    Clock::time_point time;
  };

  static uint64_t hash_key(const BindingKey& key) {
    return std::hash<std::string_view>()(key.name) + key.parent_id;
  }

  std::array<Slot, 509> slots_;
};

}  // namespace poolfs::fuse
