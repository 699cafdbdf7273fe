// Measures a host's requests, and summarizes those of the latest seconds for `poolfs top`.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "common/traffic_meter.h"
#include "format/traffic_summary.h"
#include "fs/state/tree_counters.h"

namespace poolfs {

// Thread-safe, except that take_summary() is not for concurrent calls.
class TrafficRecorder {
 public:
  using Clock = TrafficMeter::Clock;

  // Until this call, nothing is measured or published. The front ends record their requests in the
  // returned meter.
  TrafficMeter& start_recording();
  bool is_recording() const { return is_recording_.load(std::memory_order_acquire); }
  TrafficMeter& get_tree_meter(TreeCounters& counters, uint16_t tree);
  // Returns a summary without its checksum, about once a second. Never waits for the pool.
  std::optional<TrafficSummary> take_summary(Pool& pool, Clock::time_point now);

 private:
  using CountsByKey = std::map<uint16_t, TrafficCounts>;

  struct Window {
    Clock::time_point start_time;
    TrafficCounts host{};
    CountsByKey trees{};
    CountsByKey members{};
  };

  Window take_window(Pool& pool);

  std::atomic<bool> is_recording_ = false;
  std::mutex mutex_;  // Guards the next two members.
  std::optional<TrafficMeter> request_meter_;
  std::map<uint16_t, TrafficMeter> tree_meters_;
  std::optional<Clock::time_point> window_start_time_;
  std::deque<Window> windows_;
  uint16_t sequence_ = 0;
};

}  // namespace poolfs
