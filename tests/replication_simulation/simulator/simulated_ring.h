// The machine table of a pool with one partition. Each ServerMachine follows its own copy through
// the functions of tools/replicas/site_plan.h. These classes take the place of the sockets and
// threads of RingMachine and fetch_member_report().
#pragma once

#include <set>

#include "pool/machine_table.h"
#include "replication_simulation/simulator/server_machine.h"
#include "tools/replicas/replication_report.h"

namespace poolfs::replication_simulation {

inline constexpr const char* kRemovalEvent = "has removed its replica";

// The name in the table of the ServerMachine at `address`.
std::string get_table_name(const std::string& address);
// Has the partition on server0 and server1.
MachineTable make_first_table();

class SimulatedRing;

class TableFollower {
 public:
  TableFollower(SimulatedRing& ring, Network& network, ServerMachine& machine);
  ~TableFollower() { machine_.set_site_selector({}); }

  ServerMachine& get_machine() const { return machine_; }
  // Survives a restart.
  const MachineTable& get_table() const { return table_; }
  uint32_t get_file_index() const { return file_index_; }
  // True if its process runs, and has neither a replica nor a file.
  bool is_empty() const { return machine_.is_started() && !machine_.is_running(); }

  void merge_table(const MachineTable& table);
  // As at a reboot of a machine whose --machines has server0 and server1.
  void lose_table();
  // From now on, the machine passes its table on, and tries to create a pool if it has none.
  void start_exchanges();

 private:
  void poll_tables();
  void inform_partners();
  void check_absence(const std::set<uint64_t>& earlier_process_ids);
  bool select_site();
  void handle_tick();
  void consider_removal(const ReplicaStatus& status);
  void remove_replica();

  SimulatedRing& ring_;
  Network& network_;
  ServerMachine& machine_;
  const std::shared_ptr<void> callback_owner_ = std::make_shared<int>();
  MachineTable table_;
  uint32_t file_index_;
  Duration removal_time_{};
};

class SimulatedRing {
 public:
  using ReportHandler = std::function<void(const MemberReport&)>;
  using TableHandler = std::function<void(const MachineTable&)>;

  // Has a follower for each of `machines` with a replica.
  SimulatedRing(Network& network, ServerMachines& machines);

  // `name` is a ServerMachine's address, or its name in the table.
  TableFollower& get_follower(const std::string& name);
  std::map<std::string, TableFollower>& get_followers() { return followers_; }

  // Neither function calls its handler after `owner` has expired.
  void fetch_report(const Node& client, const std::weak_ptr<void>& owner,
                    const PartitionAssignment& assignment, ReportHandler handle_report);
  // `handle_reply` is not called if the machine does not answer.
  void exchange_table(const Node& client, const std::weak_ptr<void>& owner, const std::string& name,
                      const MachineTable& table, const TableHandler& handle_reply);

 private:
  struct Poll;

  void continue_poll(const std::shared_ptr<Poll>& poll);
  void record_status(Poll& poll, Result<ReplicaStatus> status);

  Network& network_;
  std::map<std::string, TableFollower> followers_;  // By address.
};

}  // namespace poolfs::replication_simulation
