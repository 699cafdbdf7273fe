// Starts and stops the replicas of one machine, as the machine table changes.
#pragma once

#include "tools/replicas/machine_record.h"
#include "tools/replicas/replica_group.h"

namespace poolfs {

class RingMachine {
 public:
  // `record` has loaded its table.
  RingMachine(const RingOptions& ring, const ReplicaServiceOptions& common_options,
              const TokenKey& key, MachineRecord& record, ReplicaGroup& group);

  // The replicas that this machine has at its start, in the order of their partitions.
  std::vector<ReplicaServiceOptions> plan_first_replicas() const;
  // Returns once the servers listen.
  Result<void> start_servers(std::span<const ReplicaServiceOptions> replicas);
  // Polls the other machines for a later table, and applies each change, until `stop_token` stops.
  Result<void> follow_table(const std::stop_token& stop_token);

 private:
  struct RunningReplica {
    uint32_t partition_index = 0;
    ReplicaSite site;
    std::shared_ptr<ReplicaService> service;
    std::optional<std::chrono::steady_clock::time_point> removal_time{};
  };

  ReplicaServiceOptions plan_replica(uint32_t partition_index, const ReplicaSite& site) const;
  bool has_file_index(uint32_t file_index) const;
  std::shared_ptr<ReplicaService> add_replica(const ReplicaServiceOptions& options);
  Result<void> check_pool_options() const;
  void store_table() const;
  void apply_table();
  bool is_leaving(const RunningReplica& replica) const;
  bool try_remove_replica(RunningReplica& replica);
  Result<void> ensure_own_port_open();
  void report_unused_files() const;
  void poll_other_machines(const std::stop_token& stop_token);

  const RingOptions& ring_;
  const ReplicaServiceOptions& common_options_;
  const TokenKey key_;
  MachineRecord& record_;
  ReplicaGroup& group_;
  MachineTable table_;  // The one that the replicas follow.
  std::string own_machine_;
  std::vector<RunningReplica> replicas_;
  // Without a file 0, this server is the arbiter and answers machine requests on the own port.
  std::unique_ptr<MemoryServer> own_port_server_;
};

}  // namespace poolfs
