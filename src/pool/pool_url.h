// The forms of a remote pool's location:
//
//   tcp://a:7468                       one server
//   tcp://a:7468,b:7468                the members of a striped pool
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
  bool is_ring = false;  // The pool may then have fewer members than the list.
};

// Each address may repeat the scheme, and may have spaces around it.
Result<PoolUrl> parse_pool_url(const std::string& location);
std::string format_member_url(const MemberAddresses& addresses);

// Each of `machines` is HOST or HOST:PORT. Machine K has replica 0 of member K on its port, and
// replica 1 of the previous member on the next port.
Result<std::vector<MemberAddresses>> expand_ring(const std::vector<std::string>& machines);

}  // namespace poolfs
