// The current machines of `serve --machines`, as far as any member has shown them. A machine has
// replicas of several members, so a host that has missed the replacement of both machines of one
// member finds them through the others. Thread-safe.
#pragma once

#include <mutex>
#include <set>

#include "pool/machine_table.h"
#include "pool/ring_placement.h"

namespace poolfs {

class RingDirectory {
 public:
  // `pool_id` is 0 if no machine has named the pool.
  explicit RingDirectory(size_t machine_count, uint64_t pool_id = 0)
      : pool_id_(pool_id),
        placements_(compute_ring_placement(machine_count, 1)),
        machines_(machine_count) {}

  uint64_t get_pool_id() const { return pool_id_; }
  // Until this call, the pool has one member.
  void set_partition_count(size_t partition_count);
  // A recorded table replaces the placement. Ignores one of another pool.
  void merge_table(const MachineTable& table);
  uint64_t get_table_version();
  // Returns the address of the replica that a move replaces by one of `addresses`.
  std::optional<std::string> find_move_source(const MemberAddresses& addresses);
  // Ignores a replica that the placement does not have.
  void record_replica(uint32_t member_index, uint32_t file_index, const std::string& address);
  MemberAddresses list_replicas(uint32_t member_index);
  // `is_reachable` is true if a replica of the member has answered its latest poll.
  void record_reachability(uint32_t member_index, bool is_reachable);
  bool has_reachable_member();

 private:
  const uint64_t pool_id_;
  std::mutex mutex_;
  std::vector<MemberPlacement> placements_;
  std::vector<std::string> machines_;  // Each is empty until one of its replicas is recorded.
  MachineTable table_;
  std::set<uint32_t> reachable_members_;
};

}  // namespace poolfs
