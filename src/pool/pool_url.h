// The forms of a remote pool's location:
//
//   tcp://a:7468                       one server
//   tcp://a:7468,b:7468                the members of a partitioned pool
//   tcp://a:7468+b:7469,b:7468+c:7469  the same, with the two replicas of each member
//   tcp://a+b+c                        a ring of three or more machines, as for `serve --machines`
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace poolfs {

inline constexpr size_t kMinRingSize = 3;

// The HOST:PORT of each replica.
using MemberAddresses = std::vector<std::string>;

struct PoolUrl {
  std::vector<MemberAddresses> members;
  // Only of a ring, which has one of `members` for each machine until select_members().
  std::vector<std::string> machines{};

  bool is_ring() const { return !machines.empty(); }
  // For a ring, sets `members` to those of the pool that one of its members describes.
  Result<void> select_members(size_t member_count);
};

// Each address may repeat the scheme, and may have spaces around it.
Result<PoolUrl> parse_pool_url(const std::string& location);
std::string format_member_url(const MemberAddresses& addresses);

// `machine` is HOST or HOST:PORT. Each of its files is served on a port of its own.
Result<std::string> get_replica_address(const std::string& machine, uint32_t file_index);
// Returns the addresses for compute_ring_placement().
Result<std::vector<MemberAddresses>> expand_ring(const std::vector<std::string>& machines,
                                                 size_t partition_count);

}  // namespace poolfs
