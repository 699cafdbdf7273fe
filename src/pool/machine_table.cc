#include "pool/machine_table.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "pool/ring_placement.h"

namespace poolfs {
namespace {

constexpr std::string_view kNoMachine = "-";

std::string append_checksum(const std::string& text) {
  return fmt::format("{}{:016x}\n", text, XXH3_64bits(text.data(), text.size()));
}

bool has_valid_sites(const PartitionAssignment& assignment) {
  const auto is_valid = [](const ReplicaSite& site) {
    return site.file_index < UINT8_MAX && get_replica_address(site.machine, site.file_index);
  };
  return assignment.target_index < 2 && (assignment.source || assignment.version == 0) &&
         std::ranges::all_of(assignment.list_sites(), is_valid);
}

}  // namespace

std::string ReplicaSite::get_address() const {
  return get_replica_address(machine, file_index).value_or(machine);
}

std::vector<ReplicaSite> PartitionAssignment::list_sites() const {
  std::vector<ReplicaSite> sites(replicas.begin(), replicas.end());
  if (is_moving() && source) sites.push_back(*source);
  return sites;
}

MemberAddresses PartitionAssignment::list_addresses() const {
  MemberAddresses addresses;
  for (const ReplicaSite& site : list_sites()) addresses.push_back(site.get_address());
  return addresses;
}

uint64_t MachineTable::get_version() const {
  uint64_t version = 0;
  for (const PartitionAssignment& assignment : partitions) version += assignment.version;
  return version;
}

std::vector<std::string> MachineTable::list_machines() const {
  std::set<std::string> machines;
  for (const PartitionAssignment& assignment : partitions) {
    for (const ReplicaSite& site : assignment.list_sites()) machines.insert(site.machine);
  }
  return {machines.begin(), machines.end()};
}

std::vector<MemberAddresses> MachineTable::list_members() const {
  std::vector<MemberAddresses> members;
  for (const PartitionAssignment& assignment : partitions)
    members.push_back(assignment.list_addresses());
  return members;
}

Result<void> MachineTable::merge_table(const MachineTable& other) {
  if (!other.is_recorded()) return {};
  if (!is_recorded()) *this = other;
  if (other.pool_id != pool_id || other.partitions.size() != partitions.size()) {
    return make_error(EXDEV, "has another pool, with ID {:016x} instead of {:016x}", other.pool_id,
                      pool_id);
  }
  for (size_t index = 0; index < partitions.size(); ++index)
    partitions[index] = std::max(partitions[index], other.partitions[index]);
  return {};
}

Result<MachineTable> make_initial_table(const std::vector<std::string>& machines,
                                        size_t partition_count) {
  MachineTable table;
  for (const MemberPlacement& placement :
       compute_ring_placement(machines.size(), partition_count)) {
    PartitionAssignment& assignment = table.partitions.emplace_back();
    for (size_t index = 0; index < placement.size(); ++index) {
      const auto [machine_index, file_index] = placement[index];
      assignment.replicas[index] = {TRY(get_replica_address(machines[machine_index], 0)),
                                    file_index};
      table.first_moved_file_index = std::max(table.first_moved_file_index, file_index + 1);
    }
  }
  return table;
}

std::string encode_machine_table(const MachineTable& table) {
  std::string text = fmt::format("{} {} {}\n", table.pool_id, table.first_moved_file_index,
                                 table.partitions.size());
  for (const PartitionAssignment& assignment : table.partitions) {
    const ReplicaSite source = assignment.source.value_or(ReplicaSite{std::string(kNoMachine)});
    text += fmt::format("{} {}", assignment.version, assignment.target_index);
    for (const ReplicaSite& site : {assignment.replicas[0], assignment.replicas[1], source})
      text += fmt::format(" {} {}", site.machine, site.file_index);
    text += '\n';
  }
  return append_checksum(text);
}

Result<MachineTable> decode_machine_table(const std::string& text) {
  std::istringstream stream(text);
  MachineTable table;
  size_t partition_count = 0;
  stream >> table.pool_id >> table.first_moved_file_index >> partition_count;
  while (stream && table.partitions.size() < partition_count) {
    PartitionAssignment& assignment = table.partitions.emplace_back();
    ReplicaSite source;
    stream >> assignment.version >> assignment.target_index;
    for (ReplicaSite* site : {assignment.replicas.data(), &assignment.replicas[1], &source})
      stream >> site->machine >> site->file_index;
    if (source.machine != kNoMachine) assignment.source = source;
  }
  if (encode_machine_table(table) != text || (table.is_recorded() && table.partitions.empty()) ||
      !std::ranges::all_of(table.partitions, has_valid_sites)) {
    return make_error(EBADMSG, "the machine table is corrupt");
  }
  return table;
}

}  // namespace poolfs
