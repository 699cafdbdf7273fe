// Runs whose configuration, faults and moves a seed selects.
#pragma once

#include "replication_simulation/simulator/network.h"

namespace poolfs::replication_simulation {

// From this seed on, the replicas are durable, and all machines also lose power at once.
inline constexpr uint64_t kFirstDurableSeed = 1'000'000'000;

Result<EventCounts> run_random_seed(uint64_t seed, TraceWriter write_trace = {});

}  // namespace poolfs::replication_simulation
