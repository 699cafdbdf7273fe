#include "pool/remote/replicas/ring_directory.h"

#include "common/net/socket_address.h"

namespace poolfs {

void RingDirectory::set_partition_count(size_t partition_count) {
  const std::scoped_lock lock(mutex_);
  placements_ = compute_ring_placement(machines_.size(), partition_count);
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

}  // namespace poolfs
