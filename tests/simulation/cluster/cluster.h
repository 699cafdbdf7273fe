// Hosts that run the real library on a simulated pool, and the history of their operations.
#pragma once

#include <array>
#include <deque>

#include "format/format_options.h"
#include "poolfs/file_system.h"
#include "simulation/backend/simulator.h"
#include "simulation/cluster/coverage.h"
#include "simulation/cluster/pool_monitor.h"
#include "simulation/model/model_state.h"

namespace poolfs::simulation {

// The interval of a host's maintenance. Simulated pools have a lease of kLeaseTicks intervals.
inline constexpr std::chrono::milliseconds kTickInterval{100};
inline constexpr int64_t kLeaseTicks = 4;

struct ClusterOptions {
  SimulatorOptions simulator{};
  FormatOptions format{};
  bool has_base_content = false;
  bool should_poison = true;
};

struct Statistics {
  std::array<uint64_t, kCounterCount> counters{};
  Coverage coverage;
  uint64_t step_count = 0;
  uint64_t operation_count = 0;
  uint64_t unknown_outcome_count = 0;

  uint64_t get_counter(Counter counter) const { return counters[static_cast<size_t>(counter)]; }
  Statistics& operator+=(const Statistics& other);
};

// One process. A restart makes a new Host.
struct Host {
  uint32_t number = 0;
  Process& process;
  std::unique_ptr<FileSystem> file_system{};  // Null unless the host has joined.
  uint64_t expiry_count = 0;
  bool is_expired = false;
  bool was_fenced = false;
  bool may_have_abandoned_record = false;  // An outage has overlapped a join or the leave.
  bool caches_pinned_names = false;        // For its next join.
};

class Cluster {
 public:
  static constexpr uint32_t kMaxHostCount = 64;

  // Formats a new pool.
  explicit Cluster(ClusterOptions options);
  ~Cluster();

  Host& add_host(uint32_t machine_index = 0);
  Result<void> join_host(Host& host);
  void leave_host(Host& host);
  void crash_host(Host& host, CrashKind kind);
  // Does what an operator's `poolfs fence --powered-off` does, as `operator_process`, to each host
  // record that belongs to `owner`. Null selects every record that is fenced, dead or of a crashed
  // process.
  void fence_records(const Process* owner, Process& operator_process);
  void run_maintenance(Host& host);
  // Runs maintenance for longer than the lease, which expires each host that does not.
  void expire_other_hosts(Host& host);
  void reclaim_space(Host& host);

  HistoryEntry& record_call(const Host& host, Operation operation);
  void record_return(const Host& host, HistoryEntry& entry, Outcome outcome);

  // After the rollback of a member, helpers repeat the CASes that it has lost, which R1 permits.
  void forget_words() { monitor_->forget_words(); }

  // Keeps the first message.
  void report_failure(std::string message);
  void report_error(const Result<void>& result);
  const std::optional<std::string>& get_failure() const { return failure_; }
  // Reports a failure unless every fiber finishes or pauses within the step limit.
  void run_fibers();

  Simulator& get_simulator() { return simulator_; }
  const Layout& get_layout() const { return monitor_->get_layout(); }
  Random& get_random() { return simulator_.get_random(); }
  std::deque<Host>& get_hosts() { return hosts_; }
  const History& get_history() const { return history_; }
  const ModelState& get_initial_state() const { return initial_state_; }
  // Includes the counters of the hosts that have left.
  Statistics get_statistics();

 private:
  SimulatorOptions make_simulator_options(const ClusterOptions& cluster_options);
  void handle_host_record(const HostRecord& record);
  void mark_host_expired(Host& host);
  void record_event(const Host& host, OperationKind kind);
  void check_background_result(const Host& host, std::string_view task, const Result<void>& result);

  std::vector<Word> memory_;
  ModelState initial_state_;
  History history_;
  uint64_t history_time_ = 0;
  Statistics statistics_;
  std::optional<std::string> failure_;
  std::optional<PoolMonitor> monitor_;
  Simulator simulator_;
  std::deque<Host> hosts_;
};

}  // namespace poolfs::simulation
