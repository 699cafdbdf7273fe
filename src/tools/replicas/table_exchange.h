// How the servers of `serve --machines` pass the machine table on. Both functions run until
// `stop_token` stops.
#pragma once

#include "tools/replicas/machine_record.h"
#include "tools/replicas/replica_group.h"

namespace poolfs {

// Merges the table of one machine after the other into `record`.
void poll_machine_tables(MachineRecord& record, const RingOptions& ring, const TokenKey& key,
                         const std::stop_token& stop_token);

// Sends the table to each machine without a pool that is to have the backup of a primary of
// `group`. After a reboot, the --machines of that one may name only removed machines.
void inform_empty_partners(MachineRecord& record, ReplicaGroup& group, const TokenKey& key,
                           const std::stop_token& stop_token);

}  // namespace poolfs
