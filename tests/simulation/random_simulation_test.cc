#include "simulation/cluster/random_simulation.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/test_scale.h"

namespace poolfs::simulation {
namespace {

constexpr uint64_t kShardCount = 4;
constexpr uint64_t kSeedsPerShard = 2500;

class RandomSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  void check_seed(uint64_t seed) {
    const Result<Statistics> result = run_random_simulation(seed);
    ASSERT_TRUE(result) << "poolfs_simulate --seed " << seed << " --trace\n"
                        << describe_error(result.error());
    total_ += *result;
  }

  void check_seeds(uint64_t first_seed, uint64_t seed_count,
                   const std::function<bool()>& is_covered) {
    for (uint64_t index = 0; index < seed_count; index += kSamplingPeriod) {
      ASSERT_NO_FATAL_FAILURE(check_seed(first_seed + index));
    }
    // Any change of the code changes which seeds reach a rare path, so further seeds may be needed.
    for (uint64_t index = seed_count; index < 10 * seed_count && !is_covered(); ++index) {
      ASSERT_NO_FATAL_FAILURE(check_seed(first_seed + index));
    }
  }

  Statistics total_;
};

TEST_P(RandomSimulationTest, FixedSeedsPassAndReachEveryRarePath) {
  ASSERT_NO_FATAL_FAILURE(check_seeds(GetParam() * kSeedsPerShard, kSeedsPerShard, [&] {
    return std::ranges::count(total_.counters, 0U) == 0;
  }));
  for (size_t index = 0; index < kCounterCount; ++index) {
    EXPECT_GT(total_.counters[index], 0U) << get_counter_name(static_cast<Counter>(index));
  }
  EXPECT_GT(total_.unknown_outcome_count, 0U);
}

TEST_P(RandomSimulationTest, PathSeedsPassAndCoverEveryEvent) {
  constexpr uint64_t kSeedCount = kSeedsPerShard / 2;
  ASSERT_NO_FATAL_FAILURE(check_seeds(kFirstPathSeed + GetParam() * kSeedCount, kSeedCount, [&] {
    return std::ranges::count(total_.coverage, 0U, &Coverage::value_type::second) == 0;
  }));
  for (const auto& [name, count] : total_.coverage) EXPECT_GT(count, 0U) << name;
}

TEST_P(RandomSimulationTest, PartitionedSeedsPass) {
  // The even blocks of kFirstPathSeed seeds have no paths, and the odd ones have.
  ASSERT_NO_FATAL_FAILURE(
      check_seeds(kFirstPartitionedSeed + GetParam() * kFirstPathSeed, kSeedsPerShard / 2, [&] {
        return total_.get_counter(Counter::kHelps) > 0 &&
               total_.get_counter(Counter::kRollbacks) > 0;
      }));
  EXPECT_GT(total_.get_counter(Counter::kHelps), 0U);
  EXPECT_GT(total_.get_counter(Counter::kRollbacks), 0U);
}

TEST_P(RandomSimulationTest, SeedsWithInlineAccessPass) {
  const uint64_t first_seed = kFirstInlineSeed + GetParam() * kFirstPathSeed;
  const auto is_covered = [&] {
    return total_.get_counter(Counter::kHelps) > 0 && total_.get_counter(Counter::kRollbacks) > 0;
  };
  for (uint64_t index = 0; index * kSamplingPeriod < 25 || !is_covered(); ++index) {
    ASSERT_LT(index, 300U) << "no transaction was helped, or none rolled back";
    ASSERT_NO_FATAL_FAILURE(check_seed(first_seed + index));
  }
}

INSTANTIATE_TEST_SUITE_P(Simulation, RandomSimulationTest,
                         testing::Range(uint64_t{0}, kShardCount));

using SeedTest = RandomSimulationTest;

TEST_F(SeedTest, SeedReplaysExactly) {
  const auto record_trace = [](uint64_t seed) {
    std::vector<std::string> lines;
    const auto traced = run_random_simulation(seed, [&](auto line) { lines.emplace_back(line); });
    EXPECT_EQ(traced.value().step_count, run_random_simulation(seed).value().step_count);
    return lines;
  };
  for (uint64_t seed = 0; seed < 10; ++seed) EXPECT_TRUE(record_trace(seed) == record_trace(seed));
  EXPECT_TRUE(record_trace(kFirstInlineSeed) == record_trace(kFirstInlineSeed));
}

}  // namespace
}  // namespace poolfs::simulation
