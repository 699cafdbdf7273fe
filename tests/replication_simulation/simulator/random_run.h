// Runs whose configuration, faults and moves a seed selects.
#pragma once

#include "replication_simulation/simulator/network.h"

namespace poolfs::replication_simulation {

Result<EventCounts> run_random_seed(uint64_t seed, TraceWriter write_trace = {});

}  // namespace poolfs::replication_simulation
