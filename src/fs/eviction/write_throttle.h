// Slows the writes of a host that adds to a cache tree faster than it evicts. See
// journal/bugs/eviction-starves-under-saturation.md.
#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <stop_token>

#include "fs/state/tree_counters.h"
#include "session/reconnecting_connection.h"

namespace poolfs {

inline constexpr std::chrono::nanoseconds kMaxWriteDelay = std::chrono::milliseconds(500);

// Returns the excess over `limit` up to which no write is delayed, in a pool of `capacity`.
TreeUsage compute_tolerated_excess(const TreeUsage& limit, const TreeUsage& capacity);

struct TreeExcess {
  TreeUsage excess;
  TreeUsage backlog;  // The part of `excess` that this host has written.
  TreeUsage tolerated_excess;
  int64_t host_count = 1;

  // The delay is 0 unless `excess` is above `tolerated_excess`, and `backlog` above 1 /
  // `host_count` of that. It reaches kMaxWriteDelay when both are twice as high. Both include
  // `unreported_usage`.
  std::chrono::nanoseconds compute_write_delay(const TreeUsage& unreported_usage) const;
};

// Has the trees from which this host is evicting. Thread-safe.
class WriteThrottle {
 public:
  explicit WriteThrottle(TreeCounters& counters) : counters_(counters) {}

  // These also apply to the writes that are waiting.
  void set_excess(uint16_t tree, const TreeExcess& excess);
  void remove_tree(uint16_t tree);
  void remove_all_trees();

  // Called before each write of new data. The caller holds no worker.
  void delay_write(Environment& environment, const std::stop_token& stop_token);

 private:
  std::chrono::nanoseconds compute_delay();

  TreeCounters& counters_;
  std::atomic<bool> has_trees_ = false;
  std::mutex mutex_;  // Guards `trees_`.
  std::map<uint16_t, TreeExcess> trees_;
};

}  // namespace poolfs
