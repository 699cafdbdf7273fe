// Which replica moves next when machines are added or removed, and when a move ends. These
// functions use no socket, file or clock, and tests/replication_simulation calls them too.
//
// Invariant: a site leaves the table only after the other sites have reported every confirmed
// change. Silence proves nothing.
#pragma once

#include "pool/machine_table.h"
#include "tools/replicas/replication_report.h"

namespace poolfs {

// True for the primary of `member`, and for its backup.
bool is_current_replica(const MemberReport& member, const ReplicaReport& replica);

// Machines are named as in the table.
struct MachineChange {
  std::vector<std::string> added_machines{};
  std::vector<std::string> removed_machines{};

  bool is_removed(const std::string& machine) const;
  // The machines that the pool has after this change, sorted.
  std::vector<std::string> list_final_machines(const MachineTable& table) const;
};

struct ReplicaMove {
  uint32_t partition_index = 0;
  uint32_t replica_index = 0;  // In PartitionAssignment::replicas.
  std::string target_machine;
  bool promotes_backup = false;  // Only for replica 0, whose target then has the backup.
};

// Moves replicas only from the removed machines or to the added ones, and evens out first the
// primaries and then the replicas of the machines. Skips moving partitions, and returns nothing if
// no other needs a move.
std::optional<ReplicaMove> plan_next_move(const MachineTable& table, const MachineChange& change);

// The partition must not be moving.
void begin_move(MachineTable& table, const ReplicaMove& move);
void finish_move(PartitionAssignment& assignment);

enum class MoveAction {
  kWait,
  kAwaitArbiter,  // Every possible arbiter is being removed, and only further moves bring another.
  kReassign,      // The move goes on with other sites, or a further move follows.
  kFinish,
};

struct MoveStep {
  MoveAction action = MoveAction::kWait;
  PartitionAssignment assignment;  // After the step.
};

// For a moving partition. `member` begins with one report for each of its sites, in their order.
MoveStep decide_move_step(const MachineTable& table, uint32_t partition_index,
                          const MemberReport& member, const MachineChange& change);

// True if the partition is redundant on the sites of `table`, and both replicas follow that table.
bool is_settled(const MemberReport& member, const MachineTable& table);

}  // namespace poolfs
