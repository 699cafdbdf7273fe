// Which machine of `serve --machines` has which replica. See journal/replication-placement.md.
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

// True if the first and the last machine have the replicas of member 0, and no others. Metadata
// then shares no link with file data. Each further machine has several members, whose backups are
// on different machines, so that its logs and its catch-up use several links.
constexpr bool has_metadata_machines(size_t machine_count) { return machine_count >= 6; }

// Returns the members of a new pool. An existing pool may have fewer. Machine K has member K in its
// file 0, unless it is the second metadata machine.
//
// With a `partition_count`, returns the members of a partitioned pool. Each machine then has an
// equal share of the primaries and of the backups, and the backups of its primaries are on
// different machines. Member 0 has the same placement in both kinds of pool, so a host can ask it
// for the kind.
std::vector<MemberPlacement> compute_ring_placement(size_t machine_count,
                                                    size_t partition_count = 0);

}  // namespace poolfs
