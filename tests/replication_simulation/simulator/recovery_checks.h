// What must hold after faults.
#pragma once

#include "replication_simulation/simulator/faults.h"

namespace poolfs::replication_simulation {

// Longer than the failover timeout and a failover.
inline constexpr Duration kLongFaultDuration = 700ms;
// After the only fault of a redundant member, this bounds the time until every host has made a
// call.
inline constexpr Duration kMaxFailoverTime = 1s;

// Requires that all faults are repaired. Waits for redundancy and service, and compares the files.
Result<RedundantPair> check_recovery(Cluster& cluster);
// Also proves that the redundancy is real: the member must survive the loss of its primary.
Result<void> check_final_failover(Cluster& cluster);
// For the loss of one file after a restart of two current ones, all in `machines`. The member may
// need `promote --force`, and must then have every confirmed write.
Result<void> check_survival_of_file_loss(Cluster& cluster,
                                         std::span<ServerMachine* const> machines);
// For other overlapping faults that have destroyed a file. The member may then wait for an
// operator, but every answer that it gives must be right.
Result<void> check_safety_after_file_loss(Cluster& cluster);

}  // namespace poolfs::replication_simulation
