// Reads and frees the copies of name records that retain_name() has stored.
#pragma once

#include <functional>

#include "fs/directory/retained_names.h"

namespace poolfs {

// Returns the root of the overflow tree of each worker of `host`, or of the pool, in `partitions`.
Result<std::vector<ShardRoot>> load_overflow_roots(ReconnectingConnection& connection,
                                                   PartitionSet partitions,
                                                   std::optional<HostIndex> host = std::nullopt);
// Calls `visit_names` with successive parts of all workers' copies in `partitions`, which are valid
// for that call.
Result<void> visit_retained_names(
    ReconnectingConnection& connection, PartitionSet partitions,
    const std::function<void(std::span<const RemovedName>)>& visit_names);

// Frees all workers' copies that hold units of `heaps` into the reservation of `writer`. Returns
// false if there were none.
Result<bool> release_retained_names(Volume& volume, const std::stop_token& stop_token,
                                    const WorkerLease& writer, const HeapSet& heaps);
// Periodic, for one random partition: frees this host's expired copies, and those that other hosts
// have failed to free.
Result<void> release_expired_names(Volume& volume, const std::stop_token& stop_token);

}  // namespace poolfs
