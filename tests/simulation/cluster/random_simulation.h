#pragma once

#include "simulation/cluster/cluster.h"

namespace poolfs::simulation {

// Every second block of this many seeds adds whole paths and pins.
inline constexpr uint64_t kFirstPathSeed = 10'000;
// From this seed up to kFirstInlineSeed, the pool is partitioned.
inline constexpr uint64_t kFirstPartitionedSeed = 1'000'000'000;
// From this seed on, the pool is mapped, with SimulatorOptions::has_inline_access.
inline constexpr uint64_t kFirstInlineSeed = 1'000'000'000'000;

// Runs random operations and faults on a small cluster. `seed` determines the pool's geometry, the
// backend, the operations, the faults and the schedule. The error describes the first violation.
Result<Statistics> run_random_simulation(uint64_t seed,
                                         std::function<void(std::string_view)> write_trace = {});

}  // namespace poolfs::simulation
