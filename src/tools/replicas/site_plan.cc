#include "tools/replicas/site_plan.h"

#include <algorithm>
#include <ranges>

namespace poolfs {

std::optional<ReplicaSite> select_local_site(const MachineTable& table, uint32_t partition_index,
                                             const std::string& machine,
                                             const StoredPartitions& files) {
  if (machine.empty()) return std::nullopt;
  const PartitionAssignment& assignment = table.partitions[partition_index];
  for (const ReplicaSite& site : assignment.list_sites()) {
    if (site.machine == machine && files.contains(site.file_index)) return site;
  }
  for (const auto& [file_index, stored_partition] : std::views::reverse(files)) {
    // Any other file is a copy that an operator has made.
    const bool has_valid_index = file_index < table.first_moved_file_index ||
                                 file_index == table.first_moved_file_index + partition_index;
    if (table.is_recorded() && stored_partition == partition_index && has_valid_index)
      return ReplicaSite{machine, file_index};
  }
  const auto site = std::ranges::find(assignment.replicas, machine, &ReplicaSite::machine);
  return site == assignment.replicas.end() ? std::nullopt : std::optional(*site);
}

// A leaving replica polls every site, since any of them may be its partner after a restart.
ReplicaAssignment plan_replica_assignment(const MachineTable& table, uint32_t partition_index,
                                          const ReplicaSite& site) {
  const PartitionAssignment& assignment = table.partitions[partition_index];
  const bool is_leaving = std::ranges::count(assignment.replicas, site) == 0;
  const bool is_first = site == assignment.replicas[0];
  const bool has_second_peer = is_leaving ? assignment.target_index == 0 : is_first;
  ReplicaAssignment replica{assignment.replicas[has_second_peer ? 1 : 0].get_address(), is_first,
                            table.get_version(), is_leaving};
  for (const ReplicaSite& other : assignment.list_sites()) {
    if (is_leaving && other != site) replica.further_addresses.push_back(other.get_address());
  }
  return replica;
}

// Starts after the backup's machine, so that the partitions have different arbiters.
std::vector<std::string> list_arbiter_machines(const MachineTable& table,
                                               const PartitionAssignment& assignment) {
  std::vector<std::string> machines = table.list_machines();
  std::ranges::rotate(machines, std::ranges::find(machines, assignment.replicas[1].machine));
  for (const ReplicaSite& site : assignment.list_sites()) std::erase(machines, site.machine);
  return machines.empty() ? table.list_machines() : machines;
}

// Rule 23b: a later table may not have this replica.
bool can_create_file_from(const ReplicaStatusFields& peer, const ReplicaAssignment& assignment) {
  return !assignment.is_leaving && peer.table_version <= assignment.table_version &&
         (peer.role == ReplicaRole::kPrimary || peer.role == ReplicaRole::kBackup);
}

bool can_remove_replica(const ReplicaStatusFields& status, const std::string& machine,
                        const PartitionAssignment& assignment, const MemberReport& member) {
  const ReplicaStatus* primary = member.find_primary();
  if (status.is_leaving == 0 || !status.is_idle() || primary == nullptr ||
      !check_same_member(primary->identity, status)) {
    return false;
  }
  const bool is_incomplete = status.record.state == FileState::kIncomplete;
  if (status.is_restored != 0 && !is_incomplete) return false;  // It may be an operator's backup.
  // After a forced promotion, a file with a later term may have the only copy of some changes.
  if (member.get_copy_count() == 2)
    return is_incomplete || status.record.term <= primary->record.term;
  // The second copy cannot start while this replica runs on its machine.
  return std::ranges::count(assignment.replicas, machine, &ReplicaSite::machine) != 0 &&
         primary->record.state == FileState::kSole && status.record.term < primary->record.term;
}

std::vector<std::string> list_missing_partners(const ReplicaStatusFields& status,
                                               const std::string& machine,
                                               const MachineTable& table) {
  std::vector<std::string> machines;
  if (!status.is_serving() || status.backup_log_id != 0 || status.join_log_id != 0 ||
      !table.is_recorded() || status.identity.member_index >= table.partitions.size()) {
    return machines;
  }
  for (const ReplicaSite& site : table.partitions[status.identity.member_index].replicas) {
    if (site.machine != machine) machines.push_back(site.machine);
  }
  return machines;
}

// A machine that does not answer may have a pool, so all must answer.
Result<std::set<uint64_t>> check_absence_of_pool(std::span<const std::string> machines,
                                                 std::span<const MemberReport> members,
                                                 std::span<const Result<MachineMessage>> replies) {
  const auto make_obstacle = [](const std::string& address, const char* cause) {
    return make_error(EAGAIN, "creates no pool while {} {}", address, cause);
  };
  std::set<uint64_t> process_ids;
  for (const MemberReport& member : members) {
    for (const auto& [address, status] : member.replicas) {
      if (!status) return make_obstacle(address, "does not answer");
      if (status->record.state != FileState::kAbsent) return make_obstacle(address, "has a file");
      process_ids.insert(status->process_id);
    }
  }
  for (size_t index = 0; index < machines.size(); ++index) {
    const Result<MachineMessage>& reply = replies[index];
    if (reply && reply->pool_id != 0)
      return make_obstacle(machines[index], "has a moved file or the table of a pool");
    // A server of level 0 has no other files than those of `members`.
    if (!reply && reply.error().code != EPROTONOSUPPORT)
      return make_obstacle(machines[index], "does not answer");
  }
  return process_ids;
}

}  // namespace poolfs
