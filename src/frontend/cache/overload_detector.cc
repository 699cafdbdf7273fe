#include "frontend/cache/overload_detector.h"

#include <algorithm>
#include <utility>

namespace poolfs {

void OverloadDetector::record_grant(Clock::time_point now, Clock::duration delay, size_t position,
                                    size_t waiter_count) {
  if (max_delay_ == Clock::duration::zero()) return;
  // A short wait would overestimate the rate.
  const Clock::duration sample_duration = std::max(delay, max_delay_ / 2);
  max_waiter_count_ =
      static_cast<double>(position) * (std::chrono::duration<double>(max_delay_) / sample_duration);
  if (now - std::exchange(last_grant_time_, now) > kResetInterval || delay <= max_delay_)
    first_slow_grant_.reset();
  if (delay <= max_delay_) return;
  if (first_slow_grant_) {
    if (now - first_slow_grant_->time < kDetectionInterval) return;
    if (waiter_count >= first_slow_grant_->waiter_count) overload_end_time_ = now + kResetInterval;
  }
  first_slow_grant_ = Sample{now, waiter_count};
}

bool OverloadDetector::should_refuse_request(Clock::time_point now, size_t waiter_count) {
  if (now >= overload_end_time_ || static_cast<double>(waiter_count) < max_waiter_count_)
    return false;
  overload_end_time_ = now + kResetInterval;
  return true;
}

}  // namespace poolfs
