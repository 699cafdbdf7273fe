// Applies the reconnect timeout to a request that keeps failing although each handshake succeeds,
// as on a path that drops large packets. OutageTracker sees only short outages there.
#pragma once

#include <chrono>
#include <optional>

namespace poolfs {

// For the requests of one connection. An interval counts for at most `stall_timeout`, because a
// longer one is an outage, or a pause of this process.
class RetryTimer {
 public:
  using Clock = std::chrono::steady_clock;

  RetryTimer(std::optional<std::chrono::milliseconds> timeout, Clock::duration stall_timeout)
      : timeout_(timeout), stall_timeout_(stall_timeout) {}

  void record_failure(size_t request_size, Clock::time_point start_time,
                      Clock::time_point end_time) {
    if (failed_size_ == 0 || start_time - failure_time_ > stall_timeout_) {
      duration_ = {};
      failure_time_ = start_time;
    }
    duration_ += std::min(end_time - failure_time_, stall_timeout_);
    failure_time_ = end_time;
    failed_size_ = request_size;
  }
  bool has_failure() const { return failed_size_ != 0; }
  // The small requests that precede each retry are no progress.
  void record_success(size_t request_size) {
    if (2 * request_size >= failed_size_) failed_size_ = 0;
  }
  // Returns true once for each timeout.
  bool take_timeout() {
    if (!has_failure() || !timeout_ ||
        duration_cast<std::chrono::milliseconds>(duration_) < *timeout_)
      return false;
    failed_size_ = 0;
    return true;
  }

 private:
  const std::optional<std::chrono::milliseconds> timeout_;
  const Clock::duration stall_timeout_;
  size_t failed_size_ = 0;  // Of the latest failed request, or 0 after progress.
  Clock::time_point failure_time_{};
  Clock::duration duration_{};
};

}  // namespace poolfs
