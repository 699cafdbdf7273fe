// One replicated member with its arbiters and hosts, and the checks that involve several machines.
#pragma once

#include "replication_simulation/simulator/host.h"

namespace poolfs::replication_simulation {

struct ClusterOptions {
  RegisterLayout layout{};
  // The addresses and the preference for a role are set for each machine.
  ReplicaOptions replica{
      .own_address = "", .peer_address = "", .chunk_size = 512, .max_sent_chunk_count = 2};
  bool has_preferred_primary = false;
  bool is_durable = false;
  size_t arbiter_count = 1;
  size_t spare_count = 0;  // Further machines, which the hosts know, and which are not started.
  std::vector<HostOptions> hosts{{40ms, false}, {40ms, true}, {60ms, true, true}};
};

// The roles in a member that `poolfs status` would report as redundant.
struct RedundantPair {
  ServerMachine* primary = nullptr;
  ServerMachine* backup = nullptr;
};

class Cluster {
 public:
  // Starts server0 with a new pool, server1 without a file, the arbiters and the hosts.
  Cluster(uint64_t seed, ClusterOptions options, TraceWriter write_trace);
  ~Cluster();

  Network& get_network() { return network_; }
  ServerMachines& get_machines() { return machines_; }
  std::list<Host>& get_hosts() { return hosts_; }
  const Workload& get_workload() const { return workload_; }
  // No fault cuts this node off.
  const Node& get_operator_node() const { return operator_node_; }
  // Starts a machine without a file.
  ServerMachine& add_replica(const std::string& peer_address);

  // Like `poolfs grow`, requests the growth from `delay` on, until it is confirmed. Hosts then use
  // all registers.
  void schedule_growth(Duration delay);

  // A step is one event that a server process handles.
  uint64_t get_step_count() const { return step_count_; }
  // The steps that have changed a replica's role, record, claim, ticket or logs.
  const std::vector<uint64_t>& get_transition_steps() const { return transition_steps_; }
  std::optional<RedundantPair> find_redundant_pair();
  bool has_primary() const;
  // Like `poolfs promote`, by an operator who reaches every running one of `machines`.
  void promote_replica(std::span<ServerMachine* const> machines, bool is_forced);
  std::vector<ServerMachine*> list_machines();

  // Each of these runs events, and fails as soon as any check has failed.
  Result<void> run_until(const std::function<bool()>& is_done, Duration timeout,
                         std::string_view description);
  Result<void> run_for(Duration duration);
  // Until every host has completed a call that it sends from now on.
  Result<void> wait_for_service(Duration timeout);
  Result<RedundantPair> wait_for_redundancy();
  // Pauses the hosts until the log is applied, and compares the files.
  Result<void> check_equal_files();

 private:
  ServerMachine& add_machine(const std::string& address, const std::string& peer_address);
  void inspect_replicas();
  void request_growth();
  bool is_growth_confirmed() const;

  const ClusterOptions options_;
  const Node operator_node_{"operator"};
  Network network_;
  std::vector<std::string> arbiter_addresses_;
  ServerMachines machines_;
  Workload workload_{options_.layout};
  std::list<Host> hosts_;

  const std::shared_ptr<void> request_owner_ = std::make_shared<int>();
  uint64_t step_count_ = 0;
  std::map<const ServerMachine*, uint64_t> inspected_step_counts_;
  std::map<std::string, ReplicaStatus> statuses_;  // Of the running replicas.
  std::vector<uint64_t> transition_steps_;
  std::set<uint64_t> move_log_ids_;  // From the records of primaries that had two backups.
};

}  // namespace poolfs::replication_simulation
