// Selects a host's primary and backup from their statuses, as ReplicaLocator does with threads.
#pragma once

#include "pool/remote/replicas/probe_tracker.h"
#include "replication_simulation/simulator/server_machine.h"

namespace poolfs::replication_simulation {

inline constexpr Duration kSlowPollPeriod = 250ms;

class HostLocator {
 public:
  // `on_new_primary` runs whenever get_primary() has changed.
  HostLocator(Network& network, ServerMachines& machines, const Node& node,
              const std::vector<std::string>& addresses, Callback on_new_primary);

  // Each is null while there is none.
  ServerMachine* get_primary() const { return primary_; }
  ServerMachine* get_backup() const { return backup_log_id_ != 0 ? backup_ : nullptr; }
  uint64_t get_backup_log_id() const { return backup_log_id_; }

  void begin_wait() { wait_start_time_ = wait_start_time_.value_or(network_.get_time()); }
  void record_progress() { wait_start_time_.reset(); }
  // No request uses the backup until its next status.
  void record_backup_failure();

 private:
  enum class PollKind : uint8_t { kSmall, kPadded, kProbe };

  Duration get_stall_duration() const;
  bool is_stalled() const;
  void handle_timer();
  void poll_servers();
  void poll_server(ServerMachine& machine, PollKind kind);
  void handle_status(ServerMachine& machine, const ReplicaStatus& status);

  Network& network_;
  ServerMachines& machines_;
  const Node& node_;
  std::vector<std::string> addresses_;
  const Callback on_new_primary_;
  const std::shared_ptr<void> callback_owner_ = std::make_shared<int>();
  std::map<const ServerMachine*, std::shared_ptr<PollConnection>> idle_connections_;
  ProbeTracker probes_;
  Duration poll_time_{};
  std::optional<Duration> wait_start_time_;
  ServerMachine* primary_ = nullptr;
  uint32_t primary_term_ = 0;
  Duration primary_status_time_{};
  ServerMachine* backup_ = nullptr;
  uint64_t backup_log_id_ = 0;
};

}  // namespace poolfs::replication_simulation
