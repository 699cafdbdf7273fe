#pragma once

#include <gtest/gtest.h>

#include "simulation/cluster/final_check.h"
#include "simulation/scenario.h"

namespace poolfs::simulation {

// The parameter selects a remote pool.
class RaceFixture : public testing::TestWithParam<bool> {
 protected:
  static InodeNumber look_up_name(Scenario& scenario, InodeNumber parent, const char* name) {
    return scenario
        .execute_checked(scenario.survivor, make_operation(OperationKind::kLookup, parent, name))
        .outcome.attributes.inode;
  }

  // Pauses the victim at each access of its action in turn.
  // `interfere` runs as the survivor, which then reads the tree.
  static void explore_race(const Scenario::Preparation& prepare,
                           const std::function<void(Scenario&)>& interfere,
                           uint64_t sampling_period = 1,
                           uint32_t bucket_count = Scenario::kDefaultBucketCount,
                           Partitioning partitioning = get_default_partitioning()) {
    uint64_t access_index = 0;
    for (bool is_stopped = true; is_stopped; access_index += sampling_period) {
      Scenario scenario(GetParam(), 3, 1, 0, bucket_count, partitioning);
      scenario.cluster.get_simulator().set_clock_frozen(false);
      is_stopped =
          scenario.run_victim(prepare, access_index, [&] { scenario.victim_host.process.pause(); });
      scenario.run_as_survivor([&] {
        interfere(scenario);
        read_tree(scenario.survivor, kRootInode);
      });
      const Result<Statistics> result = scenario.finish_scenario();
      ASSERT_TRUE(result) << "pause before access " << access_index << ": "
                          << describe_error(result.error());
    }
    EXPECT_GT(access_index, sampling_period);
  }
};

}  // namespace poolfs::simulation

#define POOLFS_INSTANTIATE_RACE_TEST(suite)                    \
  INSTANTIATE_TEST_SUITE_P(Simulation, suite, testing::Bool(), \
                           [](const auto& info) { return info.param ? "Remote" : "Mapped"; })
