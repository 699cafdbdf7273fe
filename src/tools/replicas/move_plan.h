// Which replica moves next when machines are added or removed.
#pragma once

#include "pool/machine_table.h"

namespace poolfs {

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
// For a move whose replica `lost_index` is on a lost machine. The source takes that one's place.
void restore_move_source(PartitionAssignment& assignment, uint32_t lost_index);

}  // namespace poolfs
