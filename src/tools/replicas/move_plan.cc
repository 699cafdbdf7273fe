#include "tools/replicas/move_plan.h"

#include <algorithm>
#include <map>
#include <set>

namespace poolfs {
namespace {

struct MachineLoad {
  int primary_count = 0;
  int replica_count = 0;
};

std::map<std::string, MachineLoad> count_loads(const MachineTable& table) {
  std::map<std::string, MachineLoad> loads;
  for (const PartitionAssignment& assignment : table.partitions) {
    ++loads[assignment.replicas[0].machine].primary_count;
    for (const ReplicaSite& site : assignment.replicas) ++loads[site.machine].replica_count;
  }
  return loads;
}

}  // namespace

bool MachineChange::is_removed(const std::string& machine) const {
  return std::ranges::count(removed_machines, machine) != 0;
}

std::vector<std::string> MachineChange::list_final_machines(const MachineTable& table) const {
  std::set<std::string> machines(added_machines.begin(), added_machines.end());
  for (const PartitionAssignment& assignment : table.partitions) {
    for (const ReplicaSite& site : assignment.replicas) {
      if (!is_removed(site.machine)) machines.insert(site.machine);
    }
  }
  return {machines.begin(), machines.end()};
}

std::optional<ReplicaMove> plan_next_move(const MachineTable& table, const MachineChange& change) {
  std::map<std::string, MachineLoad> loads = count_loads(table);
  const bool is_removal = !change.removed_machines.empty();
  const std::vector<std::string> targets =
      is_removal ? change.list_final_machines(table) : change.added_machines;
  std::optional<ReplicaMove> best_move;
  std::tuple<bool, int, int> best_rank;
  for (uint32_t partition_index = 0; partition_index < table.partitions.size(); ++partition_index) {
    if (table.partitions[partition_index].is_moving()) continue;
    const auto& replicas = table.partitions[partition_index].replicas;
    for (const uint32_t replica_index : {0U, 1U}) {
      const std::string& source = replicas[replica_index].machine;
      for (const std::string& target : targets) {
        if (std::ranges::count(replicas, target, &ReplicaSite::machine) != 0) continue;
        const bool is_primary = replica_index == 0;
        const std::string& backup = replicas[1].machine;
        const bool promotes_backup = is_removal && is_primary && !change.is_removed(backup) &&
                                     loads[backup].primary_count < loads[target].primary_count;
        const int primary_gap =
            loads[source].primary_count - loads[promotes_backup ? backup : target].primary_count;
        const int replica_gap = loads[source].replica_count - loads[target].replica_count;
        const int gap = is_primary ? primary_gap : replica_gap;
        if (is_removal ? !change.is_removed(source) : gap < 2) continue;
        // A backup goes to a machine with few primaries, since a failover makes it a primary.
        const std::tuple rank(is_primary, gap, is_primary ? replica_gap : primary_gap);
        if (best_move && rank <= best_rank) continue;
        best_move = {partition_index, replica_index, target, promotes_backup};
        best_rank = rank;
      }
    }
  }
  return best_move;
}

void begin_move(MachineTable& table, const ReplicaMove& move) {
  PartitionAssignment& assignment = table.partitions[move.partition_index];
  ++assignment.version;
  if (move.promotes_backup) std::swap(assignment.replicas[0], assignment.replicas[1]);
  assignment.target_index = move.promotes_backup ? 1 : move.replica_index;
  assignment.source =
      std::exchange(assignment.replicas[assignment.target_index],
                    {move.target_machine, table.first_moved_file_index + move.partition_index});
}

void finish_move(PartitionAssignment& assignment) { ++assignment.version; }

void restore_move_source(PartitionAssignment& assignment, uint32_t lost_index) {
  assignment.version += 2;
  assignment.target_index = lost_index;
  std::swap(assignment.replicas[lost_index], assignment.source.value());
}

}  // namespace poolfs
