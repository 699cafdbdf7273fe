#include "tools/replicas/table_repair.h"

#include <algorithm>
#include <set>

#include "pool/remote/replicas/machine_client.h"
#include "tools/replicas/replication_report.h"

namespace poolfs {
namespace {

// Returns the number of sites of `machine` whose replicas `candidate` runs, or 0 if it lacks one.
// Any site of a move may be without a file.
size_t count_matching_sites(const MachineTable& table, const std::string& machine,
                            const std::string& candidate, const TokenKey& key) {
  size_t count = 0;
  for (size_t index = 0; index < table.partitions.size(); ++index) {
    for (const ReplicaSite& site : table.partitions[index].list_sites()) {
      if (site.machine != machine) continue;
      const Result<ReplicaStatus> status =
          ControlClient(ReplicaSite{candidate, site.file_index}.get_address(), key)
              .fetch_status({.process_id = generate_random_id()});
      if (status && status->identity.pool_id == table.pool_id &&
          status->identity.member_index == index) {
        ++count;
      } else if (!table.partitions[index].is_moving()) {
        return 0;
      }
    }
  }
  return count;
}

// The sites of one machine can be among those of another, so the largest match comes first.
MachineRenames match_machines(const MachineTable& table, std::span<const std::string> machines,
                              std::span<const std::string> candidates, const TokenKey& key) {
  std::vector<std::tuple<size_t, std::string, std::string>> matches;
  for (const std::string& machine : machines) {
    for (const std::string& candidate : candidates)
      matches.emplace_back(count_matching_sites(table, machine, candidate, key), machine,
                           candidate);
  }
  std::ranges::sort(matches, std::greater());
  MachineRenames renames;
  std::set<std::string> used_names;
  for (const auto& [count, machine, candidate] : matches) {
    if (count == 0 || used_names.contains(machine) || used_names.contains(candidate)) continue;
    used_names.insert({machine, candidate});
    renames.emplace_back(machine, candidate);
  }
  return renames;
}

void rename_machine(MachineTable& table, const std::string& machine, const std::string& new_name) {
  for (PartitionAssignment& assignment : table.partitions) {
    if (std::ranges::count(assignment.list_sites(), machine, &ReplicaSite::machine) == 0) continue;
    assignment.version += 2;
    const auto site = std::ranges::find(assignment.replicas, machine, &ReplicaSite::machine);
    if (site == assignment.replicas.end()) {
      assignment.source.value().machine = new_name;
      continue;
    }
    if (!assignment.is_moving()) {
      assignment.source = *site;
      assignment.target_index = site - assignment.replicas.begin();
    }
    site->machine = new_name;
  }
}

}  // namespace

Result<MachineRenames> rename_moved_machines(const PoolUrl& url, const TokenKey& key) {
  MachineTable table = fetch_machine_table(url.machines, key).value_or(MachineTable());
  if (!table.is_recorded()) return {};
  std::vector<std::string> machines = table.list_machines();
  std::vector<std::string> candidates;
  for (const Result<MachineMessage>& reply : exchange_machine_tables(url.machines, key, {})) {
    if (reply && reply->pool_id == table.pool_id && !reply->machine.empty() &&
        std::ranges::count(machines, reply->machine) == 0) {
      candidates.push_back(reply->machine);
    }
  }
  if (candidates.empty() ||
      std::ranges::all_of(fetch_partition_reports(table, key), &MemberReport::find_primary)) {
    return {};
  }
  std::erase_if(machines, [&](const std::string& machine) {
    const Result<MachineMessage> reply = exchange_machine_table(machine, key, {});
    return reply && (reply->pool_id == table.pool_id || reply->pool_id == 0);
  });
  const MachineRenames renames = match_machines(table, machines, candidates, key);
  for (const auto& [machine, new_name] : renames) rename_machine(table, machine, new_name);
  if (renames.empty()) return renames;
  machines = table.list_machines();
  const auto replies = exchange_machine_tables(machines, key, table);
  for (const auto& [machine, new_name] : renames) {
    const auto& reply = replies[std::ranges::find(machines, new_name) - machines.begin()];
    if (!reply) return add_error_context(new_name, reply.error());
  }
  return renames;
}

Result<void> check_machine_names(const PoolUrl& url, size_t member_index, const TokenKey& key) {
  const MachineTable table = fetch_machine_table(url.machines, key).value_or(MachineTable());
  if (member_index >= table.partitions.size()) return {};
  for (const ReplicaSite& site : table.partitions[member_index].list_sites()) {
    const Result<MachineMessage> reply = exchange_machine_table(site.machine, key, {});
    if (!reply || reply->pool_id != table.pool_id || reply->machine == site.machine) continue;
    return make_error(EBUSY,
                      "{0} is running, but its server does not know that name, and its file may be "
                      "later; start it with --this-machine {0}, or stop it",
                      site.machine);
  }
  return {};
}

}  // namespace poolfs
