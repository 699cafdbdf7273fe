// The current machines of `serve --machines`, as far as any member has shown them. A machine has
// replicas of several members, so a host that has missed the replacement of both machines of one
// member finds them through the others. Thread-safe.
#pragma once

#include <mutex>

#include "pool/pool_url.h"
#include "pool/ring_placement.h"

namespace poolfs {

class RingDirectory {
 public:
  explicit RingDirectory(size_t machine_count)
      : placements_(compute_ring_placement(machine_count, 1)), machines_(machine_count) {}

  // Until this call, the pool has one member.
  void set_partition_count(size_t partition_count);
  // Ignores a replica that the placement does not have.
  void record_replica(uint32_t member_index, uint32_t file_index, const std::string& address);
  MemberAddresses list_replicas(uint32_t member_index);

 private:
  std::mutex mutex_;
  std::vector<MemberPlacement> placements_;
  std::vector<std::string> machines_;  // Each is empty until one of its replicas is recorded.
};

}  // namespace poolfs
