// A process's part in a pool: it joins, sends heartbeats, joins again after a fence, and leaves.
#pragma once

#include <deque>
#include <thread>

#include "host/heartbeat_sender.h"
#include "host/worker/worker_pool.h"

namespace poolfs {

// True if the call ended while it waited, so that a later one can succeed.
inline bool is_temporary(const Error& error) { return error.code == EINTR || error.is_outage; }

// Converts ETIMEDOUT, and an EINTR that `stop_token` has not requested, to EIO with `is_outage`
// set. A RetryReason that no loop has handled becomes a plain EIO. Other errors are unchanged.
tl::unexpected<Error> translate_error(const Error& error, const std::stop_token& stop_token);

// Thread-safe.
class Membership {
 public:
  // `register_host` runs for each incarnation, before any call can use it.
  Membership(std::unique_ptr<PoolContext> pool_context,
             std::function<Result<void>(Host&)> register_host);
  ~Membership();

  // The pool context from before the first join. It has no host record, so it is never fenced.
  PoolContext& get_pool_context() const { return *pool_context_; }
  Environment& get_environment() const { return pool_context_->environment; }
  PoolClock& get_clock() { return clock_; }
  HazardTable& get_hazards() { return hazards_; }
  WorkerPool& get_workers() { return workers_; }
  HostIndex get_host_index();
  // The number of live hosts, as the monitor has last seen it.
  uint32_t get_host_count() const { return host_count_; }
  void set_host_count(uint32_t count) { host_count_ = count; }
  // The sum over all incarnations.
  uint64_t get_counter(Counter counter);

  // Calls `function` with a worker. If this host turns out to be fenced before anything of the call
  // is in flight, it joins anew and repeats the call.
  template <typename Function>
  auto run_with_worker(WorkerKind kind, const std::stop_token& stop_token, Function&& function)
      -> decltype(function(std::declval<WorkerLease&>())) {
    while (true) {
      uint64_t fenced_incarnation = 0;
      {
        const Result<WorkerLease> borrowed = workers_.borrow_worker(kind, stop_token);
        if (!borrowed) return translate_error(borrowed.error(), stop_token);
        const WorkerLease& lease = *borrowed;
        if (!lease.worker.connection.has_original_pool()) [[unlikely]] {
          return pool_context_->identity->get_error();
        }
        auto result = function(lease);
        if (result) return result;
        if (get_retry_reason(result) > RetryReason::kFenced) return result;
        if (get_retry_reason(result) != RetryReason::kFenced) {
          return translate_error(result.error(), stop_token);
        }
        fenced_incarnation = lease.host.get_pool_context().incarnation;
      }
      TRY(rejoin(fenced_incarnation, stop_token));
    }
  }

  Result<void> add_incarnation(const std::stop_token& stop_token);
  // Not for concurrent calls.
  Result<void> send_heartbeat(const std::stop_token& stop_token, TimeExchange time_exchange,
                              const std::optional<TrafficSummary>& summary);
  // The time since the start of the latest heartbeat that has succeeded.
  std::chrono::nanoseconds get_heartbeat_age() const {
    return get_environment().get_monotonic_time() - heartbeat_time_.load();
  }
  // Set after an expiry or a fence, during which reclaimers ignore this host's hazard slots. The
  // reclaimer thread then protects the open inodes again.
  std::atomic<bool>& get_unprotected_flag() { return are_open_inodes_unprotected_; }

  void set_description(std::string_view description);
  Result<void> write_description(const std::stop_token& stop_token);

  // From now on, waits for an unreachable server are short, and a fence is final.
  void begin_leave();
  bool is_leaving() const { return is_leaving_; }
  // Calls `finish_work`, and frees the host record. Logs a failure.
  void leave(const std::function<Result<void>()>& finish_work);

 private:
  struct Incarnation {
    Incarnation(std::unique_ptr<Host> joined_host, PoolClock& clock)
        : host(std::move(joined_host)), heartbeat_sender(*host, clock) {}

    std::unique_ptr<Host> host;
    HeartbeatSender heartbeat_sender;
    size_t next_worker_index = 0;  // Lower ones were seen free after a later incarnation began.
  };

  Result<void> rejoin(uint64_t fenced_incarnation, const std::stop_token& stop_token);
  void destroy_fenced_incarnation();

  const std::unique_ptr<PoolContext> pool_context_;
  const std::function<Result<void>(Host&)> register_host_;
  PoolClock clock_{get_environment()};
  WorkerPool workers_;
  HazardTable hazards_;

  std::mutex mutex_;  // Guards the next three members.
  // All but the last are fenced. Only send_heartbeat() removes them.
  std::deque<Incarnation> incarnations_;
  std::array<uint64_t, kCounterCount> fenced_counts_{};  // Of the removed incarnations.
  std::string description_;

  std::atomic<uint32_t> host_count_ = 1;
  std::atomic<bool> is_joining_ = false;
  std::atomic<bool> is_leaving_ = false;
  std::atomic<bool> are_open_inodes_unprotected_ = false;
  std::atomic<std::chrono::nanoseconds> heartbeat_time_{};
  std::jthread leave_timer_;
};

}  // namespace poolfs
