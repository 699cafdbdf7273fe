// Decides for all connections to one memory server whether they wait or fail.
//
// Invariants:
// 1. An outage lasts from the start of a wait that failed until a handshake succeeds.
// 2. During an outage only the probe task connects. So no call waits for the timeout of a
//    handshake, and the outage ends even if no call is waiting.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "common/exponential_backoff.h"
#include "common/result.h"
#include "pool/remote/task_scheduler.h"
#include "poolfs/open_pool.h"

namespace poolfs {

// Thread-safe.
class OutageTracker {
 public:
  using Clock = std::chrono::steady_clock;
  // Makes one attempt to reach the server.
  using Probe = std::function<Result<void>(const std::stop_token&)>;

  OutageTracker(std::string url, std::optional<std::chrono::milliseconds> timeout,
                std::chrono::milliseconds stall_timeout, Probe probe,
                std::shared_ptr<TaskScheduler> scheduler);

  // Begins an outage, unless there is one. `wait_duration` is the time that the failure took.
  void record_failure(const Error& cause, Clock::duration wait_duration);
  void record_reply() {
    if (has_outage()) has_reply_ = true;
  }
  bool has_outage() const { return has_outage_.load(std::memory_order_relaxed); }
  // Fails with EINTR after a stop request, and with ETIMEDOUT once the outage has lasted `timeout`.
  Result<void> wait_for_server(const std::stop_token& stop_token);
  // Stops at the next timeout, unless established connections got replies during that outage.
  std::stop_token get_timeout_token();
  ServerStatus get_status();

 private:
  std::optional<Clock::time_point> run_probe(const std::stop_token& stop_token);
  // These require `mutex_`.
  void update_timeout();
  void end_outage();

  const std::string url_;
  const std::optional<std::chrono::milliseconds> timeout_;
  const Clock::duration stall_timeout_;
  const Probe probe_;

  std::mutex mutex_;  // Guards every change of the members below, except that of `has_reply_`.
  std::condition_variable_any state_changed_;
  std::atomic<bool> has_outage_ = false;
  uint64_t outage_count_ = 0;
  Clock::duration ended_outage_duration_{};
  Clock::time_point end_time_{};  // Of the previous outage.
  std::stop_source timeout_source_;

  // Of the current outage.
  Error cause_;
  Clock::time_point start_time_{};
  Clock::time_point update_time_{};
  Clock::duration observed_duration_{};  // Until `update_time_`, without pauses of this process.
  std::atomic<bool> has_reply_ = false;
  bool is_timed_out_ = false;

  ExponentialBackoff<std::chrono::milliseconds> probe_backoff_;
  TaskScheduler::Task probe_task_;
};

}  // namespace poolfs
