// What the threads of a remote host know of its own directory shards.
#pragma once

#include <array>

#include "host/worker/worker_pool.h"

namespace poolfs {

// Both fields only reduce conflicts, and no result depends on them. So two shards may hash to the
// same ShardState.
struct ShardState {
  // Set while a commit of this host that changes the shard is in flight.
  std::atomic<bool> is_in_use = false;
  // The index of the listing slot that was allocated last.
  std::atomic<uint32_t> listing_cursor = 0;

  SlotLock try_lock() { return SlotLock(is_in_use.exchange(true) ? nullptr : &is_in_use); }
};

class ShardStates {
 public:
  ShardState& get_state(uint32_t line) { return states_[line % states_.size()]; }

 private:
  std::array<ShardState, 2039> states_;
};

}  // namespace poolfs
