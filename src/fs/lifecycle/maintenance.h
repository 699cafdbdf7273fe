// A host's periodic work. The heartbeat has its own thread, so that no other work can delay it.
#pragma once

#include "fs/runtime/volume.h"
#include "host/monitor.h"

namespace poolfs {

class Maintenance {
 public:
  explicit Maintenance(Volume& volume);

  // Must be called after the join. Unless `has_threads`, the caller must call run_all_tasks()
  // periodically.
  Result<void> start_tasks(bool has_threads);
  // Runs each task once, except those that another thread is running.
  Result<void> run_all_tasks();
  void stop_threads() { threads_.clear(); }
  // Runs the deferred work, saves pending access times, frees this host's orphans and reports its
  // cache usage. Call it before leaving.
  Result<void> finish_work();

 private:
  void start_threads();
  Result<void> send_heartbeat(const std::stop_token& stop_token, TimeExchange time_exchange);
  Result<void> watch_hosts(const std::stop_token& stop_token);
  // The part of a tick that needs other partitions than this host's home.
  Result<void> visit_partitions(const std::stop_token& stop_token);
  Result<void> run_reclaimer(const std::stop_token& stop_token);
  Result<void> protect_open_inodes(const std::stop_token& stop_token);

  Volume& volume_;
  Membership& membership_ = volume_.get_membership();
  std::atomic<bool> is_sending_heartbeat_ = false;
  std::atomic<bool> is_visiting_ = false;
  std::vector<TimeWords> time_words_{volume_.get_layout().get_partition_count()};
  std::atomic<bool> is_monitoring_ = false;
  Monitor monitor_;
  std::atomic<bool> is_reclaiming_ = false;
  std::chrono::nanoseconds next_sweep_time_{};
  uint32_t sweep_round_count_ = 0;
  OrphanSweep sweep_;
  std::vector<std::jthread> threads_;
};

}  // namespace poolfs
