// Which machine of `serve --machines` has which replica. See
// journal/servers/replication-placement.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace poolfs {

struct ReplicaLocation {
  size_t machine_index = 0;
  uint32_t file_index = 0;  // Also the offset of its port from the machine's port.
};
using MemberPlacement = std::array<ReplicaLocation, 2>;

// Returns one element for each partition. Each machine has an equal share of the primaries and of
// the backups, and the backups of its primaries are on different machines. The placement of a
// member does not depend on `partition_count`, so a host can ask the first members for that count.
std::vector<MemberPlacement> compute_ring_placement(size_t machine_count, size_t partition_count);

}  // namespace poolfs
