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
    is_repeated_ = has_failure() && start_time - failure_time_ <= stall_timeout_;
    if (!is_repeated_) {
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
    if (2 * request_size >= failed_size_) clear_failures();
  }
  void clear_failures() { failed_size_ = 0; }
  // Returns true once for each timeout, and never for a single failure.
  bool take_timeout() {
    const bool is_timed_out = has_failure() && is_repeated_ && timeout_ &&
                              duration_cast<std::chrono::milliseconds>(duration_) >= *timeout_;
    if (is_timed_out) clear_failures();
    return is_timed_out;
  }

 private:
  const std::optional<std::chrono::milliseconds> timeout_;
  const Clock::duration stall_timeout_;
  size_t failed_size_ = 0;  // Of the latest failed request, or 0 after progress.
  bool is_repeated_ = false;
  Clock::time_point failure_time_{};
  Clock::duration duration_{};
};

}  // namespace poolfs
