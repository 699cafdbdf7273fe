// Starts and stops the replicas of one machine, as the machine table changes. site_plan.h has the
// decisions.
#pragma once

#include "tools/replicas/machine_record.h"
#include "tools/replicas/replica_group.h"
#include "tools/replicas/site_plan.h"

namespace poolfs {

class RingMachine {
 public:
  // `record` has loaded its table.
  RingMachine(const RingOptions& ring, const ReplicaServiceOptions& common_options,
              const TokenKey& key, MachineRecord& record, ReplicaGroup& group);

  // The replicas that this machine is to start, in the order of their partitions.
  std::vector<ReplicaServiceOptions> plan_missing_replicas() const;
  // Opens every port before it reads any file, and returns once the servers answer.
  Result<void> start_servers(std::span<const ReplicaServiceOptions> replicas);
  // Polls the other machines for a later table, and applies each change, until `stop_token` stops.
  Result<void> follow_table(const std::stop_token& stop_token);

 private:
  struct RunningReplica {
    uint32_t partition_index = 0;
    uint32_t file_index = 0;
    std::shared_ptr<ReplicaService> service;
    std::optional<std::chrono::steady_clock::time_point> removal_time{};
  };

  ReplicaServiceOptions plan_replica(uint32_t partition_index, uint32_t file_index) const;
  bool has_file_index(uint32_t file_index) const;
  void scan_files();
  Result<void> add_replica(ReplicaServiceOptions options);
  void start_missing_replicas();
  Result<void> check_pool_options() const;
  void store_table() const;
  Result<void> apply_table(MachineTable table, std::string own_machine);
  bool try_remove_replica(RunningReplica& replica);
  Result<void> open_own_port();
  Result<void> ensure_own_port_served();
  void report_unserved_files() const;

  const RingOptions& ring_;
  const ReplicaServiceOptions& common_options_;
  const TokenKey key_;
  MachineRecord& record_;
  ReplicaGroup& group_;
  MachineTable table_;  // The one that the replicas follow.
  std::string own_machine_;
  StoredPartitions files_;  // Of the latest scan_files().
  std::vector<RunningReplica> replicas_;
  std::chrono::steady_clock::time_point port_retry_time_;
  std::set<uint32_t> reported_file_indexes_;  // Their ports could not be opened.
  ServerOptions own_port_options_;
  // Without a file 0, this server is the arbiter and answers machine requests on the own port.
  std::unique_ptr<MemoryServer> own_port_server_;
};

}  // namespace poolfs
