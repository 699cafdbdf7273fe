// See journal/cache/http-overload.md.
#pragma once

#include <chrono>
#include <optional>

namespace poolfs {

// Decides from the waits in a queue how long that may become. It sets no limit during an outage, in
// which nothing leaves the queue, or while the queue shrinks after an outage or a single burst.
class OverloadDetector {
 public:
  using Clock = std::chrono::steady_clock;

  // For how long the waits must exceed `max_delay` while the queue does not shrink.
  static constexpr std::chrono::milliseconds kDetectionInterval{500};
  // A longer time without a grant is an outage. The limit ends this long after the last refusal.
  static constexpr std::chrono::milliseconds kResetInterval{1000};

  // A `max_delay` of 0 never sets a limit.
  explicit OverloadDetector(Clock::duration max_delay) : max_delay_(max_delay) {}

  // A request leaves the queue, which it had entered `delay` ago at the 1-based `position`. It
  // leaves `waiter_count` others.
  void record_grant(Clock::time_point now, Clock::duration delay, size_t position,
                    size_t waiter_count);
  // True if a new request should not wait behind `waiter_count` others.
  bool should_refuse_request(Clock::time_point now, size_t waiter_count);

 private:
  struct Sample {
    Clock::time_point time;
    size_t waiter_count;
  };

  const Clock::duration max_delay_;
  std::optional<Sample> first_slow_grant_;  // No later grant has been within `max_delay_`.
  Clock::time_point last_grant_time_{};
  Clock::time_point overload_end_time_{};
  double max_waiter_count_ = 0;  // How many waiters leave the queue within `max_delay_`.
};

}  // namespace poolfs
