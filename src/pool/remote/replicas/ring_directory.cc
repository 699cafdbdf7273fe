#include "pool/remote/replicas/ring_directory.h"

#include "common/net/socket_address.h"

namespace poolfs {

void RingDirectory::set_partition_count(size_t partition_count) {
  const std::scoped_lock lock(mutex_);
  placements_ = compute_ring_placement(machines_.size(), partition_count);
}

void RingDirectory::merge_table(const MachineTable& table) {
  const std::scoped_lock lock(mutex_);
  std::ignore = table_.merge_table(table);
}

uint64_t RingDirectory::get_table_version() {
  const std::scoped_lock lock(mutex_);
  return table_.get_version();
}

std::optional<std::string> RingDirectory::find_move_source(const MemberAddresses& addresses) {
  const std::scoped_lock lock(mutex_);
  for (const PartitionAssignment& assignment : table_.partitions) {
    if (assignment.is_moving() && assignment.replicas[0].get_address() == addresses.front())
      return assignment.list_addresses().back();
  }
  return std::nullopt;
}

void RingDirectory::record_replica(uint32_t member_index, uint32_t file_index,
                                   const std::string& address) {
  const auto parts = split_address(address);
  const std::scoped_lock lock(mutex_);
  if (member_index >= placements_.size() || !parts || parts->port <= file_index) return;
  for (const ReplicaLocation& location : placements_[member_index]) {
    if (location.file_index != file_index) continue;
    machines_[location.machine_index] = replace_port(address, parts->port - file_index);
  }
}

MemberAddresses RingDirectory::list_replicas(uint32_t member_index) {
  const std::scoped_lock lock(mutex_);
  if (member_index < table_.partitions.size())
    return table_.partitions[member_index].list_addresses();
  if (member_index >= placements_.size()) return {};
  MemberAddresses addresses;
  for (const auto& [machine_index, file_index] : placements_[member_index]) {
    if (machines_[machine_index].empty()) continue;
    if (auto address = get_replica_address(machines_[machine_index], file_index)) {
      addresses.push_back(std::move(*address));
    }
  }
  return addresses;
}

void RingDirectory::record_reachability(uint32_t member_index, bool is_reachable) {
  const std::scoped_lock lock(mutex_);
  if (is_reachable) {
    reachable_members_.insert(member_index);
  } else {
    reachable_members_.erase(member_index);
  }
}

bool RingDirectory::has_reachable_member() {
  const std::scoped_lock lock(mutex_);
  return !reachable_members_.empty();
}

}  // namespace poolfs
