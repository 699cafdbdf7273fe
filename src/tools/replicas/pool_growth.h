// `poolfs grow`. It only sends GrowthRequests, one partition at a time, and each partition grows
// by itself. So an interrupted command leaves a working pool, whose partitions may differ in size.
#pragma once

#include "tools/replicas/machine_change.h"

namespace poolfs {

// Returns the pool's size, which is `pool_size` rounded up, once every partition has grown and is
// redundant. Changes nothing if a check fails.
Result<uint64_t> grow_pool(const std::string& location, const TokenKey& key, uint64_t pool_size,
                           const ChangeObserver& observer);

}  // namespace poolfs
