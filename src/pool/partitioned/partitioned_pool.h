// A pool whose members each hold one partition. See invariant 7 of pool/pool.h.
//
// A connection opens no socket to a partition before reconnect_partitions() names it. A write that
// follows add_dependency() first raises the high-water marks of the partitions on which it depends.
#pragma once

#include "common/os/environment.h"
#include "pool/partitioned/partition_map.h"

namespace poolfs {

// `members` are in the order of their partitions. Sends nothing.
std::shared_ptr<Pool> make_partitioned_pool(std::string location, const PartitionMap& map,
                                            std::vector<std::shared_ptr<Pool>> members,
                                            Environment& environment = get_system_environment());

}  // namespace poolfs
