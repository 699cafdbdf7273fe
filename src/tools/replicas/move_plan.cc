#include "tools/replicas/move_plan.h"

#include <algorithm>
#include <map>
#include <set>

#include "tools/replicas/site_plan.h"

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

constexpr size_t kSourceIndex = 2;  // In PartitionAssignment::list_sites().

bool is_listed_replica(const MemberReport& member, const ReplicaStatus* status) {
  const auto is_at = [&](size_t index) {
    return member.replicas[index].status && &*member.replicas[index].status == status;
  };
  return is_at(0) || is_at(1);
}

// True if the site does not answer the command, or does not answer the primary.
bool is_site_lost(const MemberReport& member, size_t index) {
  const ReplicaReport& replica = member.replicas[index];
  const ReplicaStatus* primary = member.find_primary();
  return !replica.status || (primary != nullptr && !is_current_replica(member, replica) &&
                             std::ranges::count(primary->peer_addresses, replica.address) == 0);
}

// A machine runs one replica of a partition. If a listed machine still runs one that it had before
// an earlier move, that one takes the place of the listed file.
std::optional<ReplicaSite> find_earlier_site(const MemberReport& member, const ReplicaSite& site) {
  for (const auto& [address, status] : std::span(member.replicas).subspan(kSourceIndex + 1)) {
    const ReplicaSite earlier_site{site.machine, status ? status->file_index : kNoFileIndex};
    if (status && status->identity.is_known() && earlier_site.get_address() == address)
      return earlier_site;
  }
  return std::nullopt;
}

// True if the copy is complete, and the primary has no valid ticket.
bool lacks_arbiter(const MemberReport& member) {
  const ReplicaStatus* primary = member.find_primary();
  const auto has_complete_copy = [&](const ReplicaReport& replica) {
    return replica.status && replica.status->role == ReplicaRole::kJoining &&
           replica.status->synchronized_bytes == primary->get_required_size();
  };
  return primary != nullptr && primary->has_valid_ticket == 0 &&
         (member.find_backup() != nullptr ||
          std::ranges::any_of(member.replicas, has_complete_copy));
}

}  // namespace

bool is_current_replica(const MemberReport& member, const ReplicaReport& replica) {
  return replica.status &&
         (&*replica.status == member.find_primary() || &*replica.status == member.find_backup());
}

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

MoveStep decide_move_step(const MachineTable& table, uint32_t partition_index,
                          const MemberReport& member, const MachineChange& change) {
  PartitionAssignment assignment = table.partitions[partition_index];
  const ReplicaStatus* primary = member.find_primary();
  const bool has_listed_primary = is_listed_replica(member, primary);
  const bool has_listed_pair =
      has_listed_primary && is_listed_replica(member, member.find_backup());
  if (has_listed_pair && member.is_redundant()) {
    finish_move(assignment);
    return {MoveAction::kFinish, assignment};
  }
  ReplicaSite& source = assignment.source.value();
  for (const uint32_t index : {0U, 1U}) {
    ReplicaSite& site = assignment.replicas[index];
    const std::optional<ReplicaSite> earlier_site = find_earlier_site(member, site);
    const bool is_given_up = change.is_removed(site.machine) && is_site_lost(member, index);
    if (earlier_site && !member.replicas[index].status) {
      site = *earlier_site;
      assignment.version += 2;
    } else if (is_given_up &&
               (!change.is_removed(source.machine) || !is_site_lost(member, kSourceIndex))) {
      std::swap(site, source);
      assignment.target_index = index;
      assignment.version += 2;
    } else if (is_given_up && has_listed_primary && primary->record.state == FileState::kSole) {
      finish_move(assignment);  // A further move replaces `site`.
    } else {
      continue;
    }
    return {MoveAction::kReassign, assignment};
  }
  const bool awaits_arbiter =
      lacks_arbiter(member) &&
      std::ranges::all_of(list_arbiter_machines(table, assignment),
                          std::bind_front(&MachineChange::is_removed, &change));
  return {awaits_arbiter ? MoveAction::kAwaitArbiter : MoveAction::kWait, assignment};
}

// With an earlier table, a pair may have a removed machine as its arbiter.
bool is_settled(const MemberReport& member, const MachineTable& table) {
  const auto follows_table = [&](const ReplicaStatus* status) {
    return status->is_leaving == 0 && status->table_version >= table.get_version();
  };
  return member.is_redundant() && follows_table(member.find_primary()) &&
         follows_table(member.find_backup());
}

}  // namespace poolfs
