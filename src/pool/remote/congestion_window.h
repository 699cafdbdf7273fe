#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <optional>

namespace poolfs {

// Decides how many small requests a host may have in flight to one server. As in TCP Vegas, the
// signal is the queueing delay: the recent round-trip time minus that of the empty network. As in
// CoDel, the recent time is a minimum, so that only a persistent queue counts, and a thread that is
// scheduled late does not. See journal/servers/adaptive-coalescing.md. Not thread-safe.
class CongestionWindow {
 public:
  using Clock = std::chrono::steady_clock;

  // `other_batch_count` batches were in flight or queued when another one arrived.
  void record_arrival(size_t other_batch_count);
  void record_round_trip(Clock::time_point start_time, Clock::time_point end_time);

  // Returns nothing if there is no limit, and otherwise at least 1.
  std::optional<size_t> get_request_limit() const;
  Clock::duration get_recent_round_trip() const { return recent_round_trip_; }

 private:
  bool has_concurrent_load() const;

  double mean_other_batch_count_ = 0;
  std::array<Clock::duration, 16> samples_{};  // A ring. Zeros mean no limit until it is full.
  size_t sample_count_ = 0;
  Clock::duration recent_round_trip_{};
  Clock::duration base_round_trip_ = Clock::duration::max();

  // The current interval, after which `base_round_trip_` may rise.
  struct Interval {
    Clock::time_point end_time{};
    Clock::duration min_round_trip = Clock::duration::max();
    size_t unloaded_sample_count = 0;
  } interval_;
};

}  // namespace poolfs
