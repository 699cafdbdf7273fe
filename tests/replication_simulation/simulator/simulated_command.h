// `poolfs machine remove --add`, with the decisions of tools/replicas/move_plan.h. Its destruction
// kills it.
#pragma once

#include "replication_simulation/simulator/cluster.h"
#include "replication_simulation/simulator/simulated_ring.h"
#include "tools/replicas/move_plan.h"

namespace poolfs::replication_simulation {

class SimulatedCommand {
 public:
  // Fails a check of `cluster` if it drops a site while no other site has every confirmed write.
  SimulatedCommand(Cluster& cluster, SimulatedRing& ring, const Node& node, MachineTable table,
                   MachineChange change);

  bool is_finished() const { return is_finished_; }

 private:
  void publish_table();
  void poll_replicas();
  void take_step(const MemberReport& member, const std::vector<Word>& confirmed_heads);
  bool has_current_site(const std::vector<Word>& confirmed_heads) const;

  Cluster& cluster_;
  SimulatedRing& ring_;
  const Node& node_;
  const std::shared_ptr<void> callback_owner_ = std::make_shared<int>();
  MachineTable table_;
  MachineTable received_table_;  // The merged replies, which arrive at any time.
  const MachineChange change_;
  bool is_finished_ = false;
};

}  // namespace poolfs::replication_simulation
