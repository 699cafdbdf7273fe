// Many remote hosts make their first change of one directory at the same instant.
#include <gtest/gtest.h>

#include "fs/cache_store/cache_store.h"
#include "simulation/cluster/cluster.h"

namespace poolfs::simulation {
namespace {

struct BurstOptions {
  uint32_t host_count = 0;
  uint32_t partition_count = 0;
  bool has_directory = true;
};

struct BurstCost {
  double batches_per_host = 0;
  double requests_per_host = 0;  // A batch has one for each of its partitions.
  double busiest_server_requests_per_host = 0;
  int64_t round_trip_count = 0;  // Until the last host has finished.
};

constexpr std::chrono::milliseconds kRoundTripTime{5};

Result<void> upload_object(FileSystem& host, const std::string& directory) {
  const std::array<std::byte, 3000> content{};
  const auto path = ObjectPath::create({"tree", directory, std::to_string(host.get_host_index())});
  return CacheStore(host).begin_upload({}, path.value()).commit_object(content);
}

BurstCost measure_burst(const BurstOptions& options) {
  const uint32_t host_count = options.host_count;
  const uint32_t scale = std::max(host_count, 16U);
  Cluster cluster({.simulator = {.scheduler = {.policy = SchedulePolicy::kRandom,
                                               .switch_period = 1000,
                                               .step_duration = std::chrono::nanoseconds(1)},
                                 .is_remote = true,
                                 .mean_batch_delay = kRoundTripTime},
                   .format = {.max_hosts = host_count,
                              .partition_count = options.partition_count,
                              .workers_per_host = 1,
                              .hazard_slots_per_host = 1,
                              .removal_log_capacity = 2,
                              .bucket_count = 16 * scale,
                              .record_count = 256 * scale,
                              .word_line_count = 256 * scale,
                              .listing_page_count = 128 * scale,
                              .data_block_count = 16 * scale},
                   .should_poison = false});
  Simulator& simulator = cluster.get_simulator();
  const auto join_pool = [](Process& process) {
    return FileSystem::join(process.get_pool(), {.image_cache_size = 0,
                                                 .read_ahead_size = 0,
                                                 .has_maintenance_thread = false,
                                                 .environment = &process})
        .value();
  };
  {
    const auto host = join_pool(simulator.add_process("operator"));
    const InodeNumber tree = host->make_directory({}, kRootInode, "tree", 0777).value().inode;
    EXPECT_TRUE(host->create_cache_tree({}, tree));
    EXPECT_TRUE(host->make_directory({}, tree, options.has_directory ? "new" : "other", 0777));
  }
  std::vector<std::pair<Process*, std::unique_ptr<FileSystem>>> hosts;
  for (uint32_t index = 0; index < host_count; ++index) {
    Process& process = simulator.add_process(fmt::format("host{}", index));
    hosts.emplace_back(&process, join_pool(process));
    if (options.has_directory) {
      EXPECT_TRUE(upload_object(*hosts.back().second, "old"));
    }
  }
  const auto count_batches = [&] {
    uint64_t count = 0;
    for (const auto& [process, host] : hosts) count += host->get_counter(Counter::kBatches);
    return count;
  };

  const uint64_t initial_batch_count = count_batches();
  std::vector<uint64_t> initial_request_counts;
  for (const SimulatedServer& server : simulator.get_servers())
    initial_request_counts.push_back(server.get_request_count());
  BurstCost cost;
  for (const auto& [process, host] : hosts) {
    process->spawn_fiber([&, &process = *process, &host = *host] {
      const auto start_time = process.get_monotonic_time();
      EXPECT_TRUE(upload_object(host, "new"));
      cost.round_trip_count = std::max<int64_t>(
          cost.round_trip_count, (process.get_monotonic_time() - start_time) / kRoundTripTime);
    });
  }
  EXPECT_TRUE(simulator.run_fibers(UINT32_MAX));
  cost.batches_per_host = static_cast<double>(count_batches() - initial_batch_count) / host_count;
  for (size_t index = 0; index < initial_request_counts.size(); ++index) {
    const uint64_t count =
        simulator.get_servers()[index].get_request_count() - initial_request_counts[index];
    const double count_per_host = static_cast<double>(count) / host_count;
    cost.requests_per_host += count_per_host;
    cost.busiest_server_requests_per_host =
        std::max(cost.busiest_server_requests_per_host, count_per_host);
  }
  return cost;
}

TEST(WriteBurstTest, BatchesOfAPublicationDoNotGrowWithTheHostCount) {
  // About 30, refills included. It is over 150 if each commit adds only one shard.
  EXPECT_LE(measure_burst({.host_count = 128, .partition_count = 1}).batches_per_host, 50);
}

TEST(WriteBurstTest, DistributedDirectoryNeedsNoMoreBatches) {
  EXPECT_LE(measure_burst({.host_count = 128, .partition_count = 2}).batches_per_host, 50);
}

TEST(WriteBurstTest, RoundTripsOfANewDirectoryDoNotGrowWithThePartitionCount) {
  const BurstCost cost =
      measure_burst({.host_count = 2, .partition_count = 32, .has_directory = false});
  // About 100. It is 277 if the partitions are refilled one after another.
  EXPECT_LE(cost.round_trip_count, 150);
}

TEST(WriteBurstTest, OnlyOneHostPreparesAMissingDirectory) {
  const BurstCost cost =
      measure_burst({.host_count = 128, .partition_count = 16, .has_directory = false});
  // About 87. It is 243 without a claim.
  EXPECT_LE(cost.requests_per_host, 120);
  // About 18. It is 55 if all unnamed files are in one partition.
  EXPECT_LE(cost.busiest_server_requests_per_host, 30);
  EXPECT_LE(cost.round_trip_count, 200);
}

}  // namespace
}  // namespace poolfs::simulation
