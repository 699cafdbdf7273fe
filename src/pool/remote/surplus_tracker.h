#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

namespace poolfs {

// Counts the sockets of a pool that no request has needed for a whole period. The age of a socket
// would not show that, since sequential requests can use several in turn. Not thread-safe.
class SurplusTracker {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::seconds kPeriod{10};

  // Call this whenever the number of idle sockets falls.
  void record_idle_count(size_t idle_count) {
    min_idle_count_ = std::min(min_idle_count_, idle_count);
  }

  // Returns 0 until the period has ended, and then begins the next. One idle socket always remains.
  size_t take_surplus_count(size_t idle_count, Clock::time_point now) {
    if (now < end_time_) return 0;
    end_time_ = now + kPeriod;
    const size_t surplus_count = std::min(min_idle_count_, std::max<size_t>(idle_count, 1) - 1);
    min_idle_count_ = idle_count - surplus_count;
    return surplus_count;
  }
  Clock::time_point get_end_time() const { return end_time_; }

 private:
  Clock::time_point end_time_{};
  size_t min_idle_count_ = 0;
};

}  // namespace poolfs
