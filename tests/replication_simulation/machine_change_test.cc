#include <gtest/gtest.h>

#include "replication_simulation/simulator/machine_change_run.h"
#include "replication_simulation/simulator/simulated_ring.h"
#include "simulation/test_scale.h"

namespace poolfs::replication_simulation {
namespace {

constexpr uint64_t kSeedCount = 300;

TEST(MachineChangeSimulationTest, CommandsEndAndKeepEveryConfirmedWrite) {
  EventCounts total_counts;
  for (uint64_t seed = 0; seed < kSeedCount; seed += simulation::kSamplingPeriod) {
    const Result<EventCounts> counts = run_machine_changes(seed);
    ASSERT_TRUE(counts) << "seed " << seed << ": " << describe_error(counts.error());
    for (const auto& [name, count] : *counts) total_counts[name] += count;
  }
  for (const char* name :
       {"a machine finds no pool", "a primary sends its table", "a move drops its lost source",
        "a move restores its source", "a move reuses an earlier replica", "all machines lose power",
        "an unlisted file survives a power loss", "the command is cut off", kRemovalEvent}) {
    EXPECT_NE(total_counts[name], 0) << name;
  }
}

}  // namespace
}  // namespace poolfs::replication_simulation
