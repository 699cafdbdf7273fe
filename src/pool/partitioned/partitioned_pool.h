// A pool whose members each hold one partition. See invariant 8 of pool/pool.h.
#pragma once

#include "pool/partitioned/partition_map.h"

namespace poolfs {

// `members` are in the order of their partitions.
std::shared_ptr<Pool> make_partitioned_pool(std::string location, const PartitionMap& map,
                                            std::vector<std::shared_ptr<Pool>> members);

}  // namespace poolfs
