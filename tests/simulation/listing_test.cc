// Listings of a directory that changes faster than the removal logs can record.
#include <gtest/gtest.h>

#include "simulation/scenario.h"
#include "simulation/test_scale.h"

namespace poolfs::simulation {
namespace {

constexpr int kListingCount = 3;

class SimulatedListingTest : public testing::TestWithParam<bool> {
 protected:
  // The victim lists a directory several times. After every few of its pool accesses the survivor
  // renames the entries, and then calls `interfere`. Returns the most restarts of one listing.
  static uint64_t list_during_renames(uint64_t seed,
                                      const std::function<void(Scenario&, Random&)>& interfere,
                                      bool has_space_for_copies = true) {
    // Enough for two equal collects of the shards.
    constexpr uint64_t kMaxAccessesBetweenPauses = 160;
    constexpr int kMaxPauseCount = 400;
    constexpr int kRenameCountLimit = 8;  // During one pause.
    Random random(seed);
    // A remote writer copies every removed name, and the frozen clock lets no copy expire.
    Scenario scenario(GetParam(), 3, 1,
                      has_space_for_copies ? kMaxPauseCount * kRenameCountLimit : 0);
    Process& process = scenario.victim_host.process;
    const InodeNumber directory = scenario.first_directory;
    uint64_t max_restart_count = 0;
    process.spawn_fiber([&] {
      const FileSystem& host = *scenario.victim_host.file_system;
      for (int count = 0; count < kListingCount; ++count) {
        const uint64_t initial_count = host.get_counter(Counter::kListingRestarts);
        scenario.victim.execute(make_operation(OperationKind::kList, directory));
        max_restart_count = std::max(max_restart_count,
                                     host.get_counter(Counter::kListingRestarts) - initial_count);
      }
    });
    std::array<std::string, 3> names = {"n0", "n1", "n2"};
    std::string free_name = "n3";
    int pause_count = 0;
    for (; pause_count < kMaxPauseCount; ++pause_count) {
      process.call_before_access(random.generate_log_uniform(kMaxAccessesBetweenPauses),
                                 [&] { process.pause(); });
      scenario.cluster.run_fibers();
      if (!process.is_paused()) break;
      for (uint64_t count = random.generate_below(kRenameCountLimit); count > 0; --count) {
        std::string& name = names[random.generate_below(names.size())];
        scenario.execute_checked(scenario.survivor,
                                 make_rename(directory, name, directory, free_name));
        std::swap(name, free_name);
      }
      interfere(scenario, random);
      process.resume();
    }
    EXPECT_LT(pause_count, kMaxPauseCount) << "seed " << seed;
    process.call_before_access(0, nullptr);
    const Result<Statistics> result = scenario.finish_scenario();
    EXPECT_TRUE(result) << "seed " << seed << ": " << describe_error(result.error());
    return max_restart_count;
  }
};

// The third attempt of a listing requests retention, and must succeed.
TEST_P(SimulatedListingTest, RestartsAtMostTwice) {
  uint64_t max_restart_count = 0;
  for (uint64_t seed = 0; seed < 350 && !HasFailure(); ++seed) {
    max_restart_count =
        std::max(max_restart_count, list_during_renames(seed, [](Scenario&, Random&) {}));
  }
  EXPECT_EQ(max_restart_count, 2);
}

// Four attempts may lack a record, and the fifth has priority over the renames.
TEST_P(SimulatedListingTest, EndsWithoutSpaceForRetainedNames) {
  for (uint64_t seed = 0; seed < 350 && !HasFailure(); ++seed) {
    EXPECT_LE(list_during_renames(
                  seed, [](Scenario&, Random&) {}, false),
              4)
        << "seed " << seed;
  }
}

TEST_P(SimulatedListingTest, IsExactWhileRetainedNamesAreFreed) {
  uint64_t max_restart_count = 0;
  for (uint64_t seed = 0; seed < 350 && !HasFailure(); ++seed) {
    int remaining_count = 8;
    const auto reclaim_space = [&](Scenario& scenario, Random& random) {
      if (random.is_one_in(4) && remaining_count-- > 0)
        scenario.cluster.reclaim_space(scenario.survivor_host);
    };
    max_restart_count = std::max(max_restart_count, list_during_renames(seed, reclaim_space));
  }
  EXPECT_GT(max_restart_count, 2);
}

INSTANTIATE_TEST_SUITE_P(Simulation, SimulatedListingTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Remote" : "Mapped"; });

}  // namespace
}  // namespace poolfs::simulation
