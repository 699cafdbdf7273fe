// Keeps the threads of a host from all repeating the same recovery after a failover. It only saves
// work, and excludes nobody. See journal/speed/replication-on-machines.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <stop_token>

#include "common/os/environment.h"

namespace poolfs {

// Thread-safe.
class SingleFlight {
 public:
  struct AttemptEnder {
    void operator()(SingleFlight* flight) const { ++flight->sequence_; }
  };
  using Attempt = std::unique_ptr<SingleFlight, AttemptEnder>;

  explicit SingleFlight(Environment& environment) : environment_(environment) {}

  // If another thread has an attempt, returns null once that has ended, after `kMaxWait`, or on a
  // stop request. In either case, the caller then checks whether the work is still needed.
  Attempt begin_or_await_attempt(const std::stop_token& stop_token) {
    const uint64_t sequence = sequence_.fetch_or(1);
    if (sequence % 2 == 0) return Attempt(this);
    // A condition variable would deadlock the simulator's fibers.
    std::chrono::microseconds total_wait{};
    while (sequence_ == sequence && total_wait < kMaxWait && !stop_token.stop_requested()) {
      const auto delay = std::clamp(total_wait / 2, kMinPollDelay, kMaxPollDelay);
      environment_.sleep_for(delay);
      total_wait += delay;
    }
    return nullptr;
  }

 private:
  static constexpr std::chrono::microseconds kMinPollDelay{500};
  static constexpr std::chrono::microseconds kMaxPollDelay{10'000};
  // Outlasts a failover. One stalled socket delays the other threads no longer.
  static constexpr std::chrono::seconds kMaxWait{1};

  Environment& environment_;
  std::atomic<uint64_t> sequence_ = 0;  // Odd during an attempt.
};

}  // namespace poolfs
