// Writes on a full pool, while other hosts free the blocks of one truncated file. A host polls
// while another has priority, so only simulated time makes the number of round trips reproducible.
#include "simulation/cluster/cluster.h"
#include "simulation/test_scale.h"
#include "support/result_assertions.h"
#include "support/test_host.h"

namespace poolfs::simulation {
namespace {

using test::append_string;
using test::TestHost;

constexpr int kWriterCount = 6;
constexpr uint64_t kSeedCount = 32;

TestHost join_host(Cluster& cluster) {
  Host& host = cluster.add_host();
  REQUIRE(cluster.join_host(host));
  return TestHost(std::move(host.file_system));
}

void fill_pool(const TestHost& filler, size_t extent_size) {
  File kept = REQUIRE(filler.open("kept", O_WRONLY | O_CREAT));
  File truncated = REQUIRE(filler.open("truncated", O_WRONLY | O_CREAT));
  for (const size_t size : {extent_size, size_t{kBlockSize}}) {
    const std::string content(size, 'x');
    while (append_string(kept, content) && append_string(truncated, content)) {
    }
  }
}

// The parameters are the size of the truncated file's extents, and the seed.
using TruncationTest = testing::TestWithParam<std::tuple<size_t, uint64_t>>;

TEST_P(TruncationTest, WritesTakeABoundedNumberOfRoundTrips) {
  const auto [extent_size, seed] = GetParam();
  Cluster cluster({.simulator = {.seed = seed,
                                 .scheduler = {.policy = SchedulePolicy::kRandom},
                                 .is_remote = true,
                                 .mean_batch_delay = std::chrono::milliseconds(1)},
                   .format = {.max_entries = 10'000, .max_hosts = 8, .data_block_count = 28'160},
                   .should_poison = false});
  fill_pool(join_host(cluster), extent_size);

  uint64_t max_count = 0;
  std::deque<TestHost> hosts;
  std::deque<File> files;
  for (int index = 0; index < kWriterCount; ++index) {
    hosts.push_back(join_host(cluster));
    files.push_back(REQUIRE(hosts.back().open(std::to_string(index), O_WRONLY | O_CREAT)));
    cluster.get_hosts().back().process.spawn_fiber([&, index] {
      const std::string content(size_t{256} << 10, 'y');
      for (int write_index = 0; write_index < 16; ++write_index) {
        const uint64_t initial_count = hosts[index]->get_counter(Counter::kBatches);
        EXPECT_OK(append_string(files[index], content));
        max_count =
            std::max(max_count, hosts[index]->get_counter(Counter::kBatches) - initial_count);
      }
    });
  }
  const TestHost truncating_host = join_host(cluster);
  REQUIRE(truncating_host.set_attributes("truncated", {.size = 0}));
  cluster.get_hosts().back().process.spawn_fiber(
      [&] { EXPECT_OK(truncating_host->reclaim_space(ReclaimScope::kOrphans)); });
  cluster.run_fibers();
  EXPECT_EQ(cluster.get_failure(), std::nullopt);
  fmt::print("round trips of the slowest write: {}\n", max_count);
  EXPECT_LE(max_count, 160);
}

INSTANTIATE_TEST_SUITE_P(, TruncationTest,
                         testing::Combine(testing::Values(kBlockSize, 16 * kBlockSize,
                                                          size_t{1} << 20),
                                          testing::Range<uint64_t>(0, kSeedCount, kSamplingPeriod)),
                         [](const auto& instance) {
                           return fmt::format("Size{}Seed{}", std::get<0>(instance.param),
                                              std::get<1>(instance.param));
                         });

}  // namespace
}  // namespace poolfs::simulation
