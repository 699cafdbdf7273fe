#include "pool/remote/replicas/pool_selection.h"

#include <map>
#include <set>

#include "pool/ring_placement.h"

namespace poolfs {
namespace {

struct Candidate {
  MachineTable table;
  std::set<std::string> machine_names;  // From the tables of all its replies.
  std::string first_machine;            // The first of the URL that has this pool.
  size_t machine_count = 0;             // Of the URL's machines that it knows.
  bool has_initial_site = false;
};

void add_machine_names(const MachineTable& table, std::set<std::string>& names) {
  for (const PartitionAssignment& assignment : table.partitions) {
    for (const ReplicaSite& site : assignment.replicas) names.insert(site.machine);
    if (assignment.source) names.insert(assignment.source->machine);
  }
}

// True if the machine of `reply` has a replica where a pool that was created on `machines` has one
// of `machines[index]`. A machine that a pool has gained later has other file indexes.
bool has_initial_site(const std::vector<std::string>& machines, size_t index,
                      const MachineMessage& reply) {
  const std::vector<PartitionAssignment>& partitions = reply.table.partitions;
  if (partitions.empty()) return false;
  const std::vector<MemberPlacement> placements =
      compute_ring_placement(machines.size(), partitions.size());
  for (size_t partition = 0; partition < partitions.size(); ++partition) {
    for (const auto& [machine_index, file_index] : placements[partition]) {
      const ReplicaSite site{reply.machine, file_index};
      if (machine_index == index && std::ranges::count(partitions[partition].replicas, site) != 0)
        return true;
    }
  }
  return false;
}

}  // namespace

bool has_answered(const Result<MachineMessage>& reply) {
  return reply || reply.error().code == ENOTSUP || reply.error().code == EPROTONOSUPPORT;
}

Result<SelectedPool> select_pool(const std::vector<std::string>& machines,
                                 std::span<const Result<MachineMessage>> replies) {
  std::map<uint64_t, Candidate> candidates;  // By pool ID.
  for (size_t index = 0; index < machines.size(); ++index) {
    const Result<MachineMessage>& reply = replies[index];
    if (!reply || reply->pool_id == 0) continue;
    Candidate& candidate = candidates[reply->pool_id];
    if (candidate.first_machine.empty()) candidate.first_machine = machines[index];
    TRY(candidate.table.merge_table(reply->table));
    add_machine_names(reply->table, candidate.machine_names);
    candidate.has_initial_site |= has_initial_site(machines, index, *reply);
  }
  if (candidates.empty()) return SelectedPool{};
  for (size_t index = 0; index < machines.size(); ++index) {
    const Result<MachineMessage>& reply = replies[index];
    const std::string listed_name = TRY(get_replica_address(machines[index], 0));
    for (auto& [pool_id, candidate] : candidates) {
      if (candidate.machine_names.contains(listed_name) ||
          (reply &&
           (reply->pool_id == pool_id || candidate.machine_names.contains(reply->machine)))) {
        ++candidate.machine_count;
      }
    }
  }
  const auto& [pool_id, best] = *std::ranges::max_element(
      candidates, {}, [](const auto& entry) { return entry.second.machine_count; });
  for (const auto& [other_id, other] : candidates) {
    if (other_id == pool_id || other.machine_count < best.machine_count) continue;
    return make_error(EXDEV,
                      "the listed machines have different pools: {} has ID {:016x}, and {} has "
                      "{:016x}",
                      best.first_machine, pool_id, other.first_machine, other_id);
  }
  const auto silent_reply = std::ranges::find_if_not(replies, has_answered);
  if (silent_reply != replies.end() && 2 * best.machine_count <= machines.size() &&
      !best.has_initial_site) {
    return make_error(EXDEV,
                      "{} does not answer, and the pool of {}, with ID {:016x}, knows only {} of "
                      "the listed machines, so it may be another one; repeat this, or list the "
                      "current machines in the URL",
                      machines[silent_reply - replies.begin()], best.first_machine, pool_id,
                      best.machine_count);
  }
  return SelectedPool{pool_id, best.table, best.machine_count == machines.size()};
}

}  // namespace poolfs
