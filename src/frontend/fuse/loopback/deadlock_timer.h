#pragma once

#include <chrono>
#include <functional>

#include "common/thread/abortable_wait.h"

namespace poolfs::fuse {

// Returns once every partition has answered, or fails as any other access to the pool does.
using ProbePool = std::function<Result<void>(const std::stop_token&)>;

// Ends a wait for the kernel that may depend on the waiting request. Neither a wait for a memory
// server nor a pause of the daemon counts for more than one interval.
class DeadlockTimer {
 public:
  static constexpr std::chrono::milliseconds kInterval{100};

  // `probe_pool` must outlive the timer.
  DeadlockTimer(const ProbePool& probe_pool, std::stop_token stop_token,
                std::chrono::milliseconds timeout)
      : probe_pool_(probe_pool),
        stop_token_(std::move(stop_token)),
        remaining_interval_count_(timeout / kInterval) {}

  const std::stop_token& get_stop_token() const { return stop_token_; }

  // The waiter calls this at least once in each kInterval. Fails with ETIMEDOUT, with EINTR after a
  // stop request or an abort, or with the error of an outage.
  Result<void> check_expiry() {
    if (is_stopped_or_aborted(stop_token_)) return make_error(EINTR);
    if (Clock::now() < interval_start_ + kInterval) return {};
    if (remaining_interval_count_-- <= 0) return make_error(ETIMEDOUT);
    TRY(probe_pool_(stop_token_));
    interval_start_ = Clock::now();
    return {};
  }

 private:
  using Clock = std::chrono::steady_clock;

  const ProbePool& probe_pool_;
  const std::stop_token stop_token_;
  int64_t remaining_interval_count_;
  Clock::time_point interval_start_ = Clock::now();
};

}  // namespace poolfs::fuse
