// Runs in which commands replace the machines of a member, with faults that a seed selects.
#pragma once

#include "replication_simulation/simulator/network.h"

namespace poolfs::replication_simulation {

Result<EventCounts> run_machine_changes(uint64_t seed, TraceWriter write_trace = {});

}  // namespace poolfs::replication_simulation
