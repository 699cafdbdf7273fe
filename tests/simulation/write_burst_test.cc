// Many remote hosts make their first change of one directory at the same instant.
#include <gtest/gtest.h>

#include "simulation/cluster/cluster.h"

namespace poolfs::simulation {
namespace {

// Returns the mean number of batches for each host's publication.
double measure_burst(uint32_t host_count, uint32_t partition_count) {
  Cluster cluster({.simulator = {.scheduler = {.policy = SchedulePolicy::kRandom,
                                               .switch_period = 1000,
                                               .step_duration = std::chrono::nanoseconds(1)},
                                 .is_remote = true,
                                 .mean_batch_delay = std::chrono::milliseconds(1)},
                   .format = {.max_hosts = host_count,
                              .partition_count = partition_count,
                              .workers_per_host = 1,
                              .hazard_slots_per_host = 1,
                              .removal_log_capacity = 2,
                              .bucket_count = 16 * host_count,
                              .record_count = 256 * host_count,
                              .word_line_count = 256 * host_count,
                              .listing_page_count = 128 * host_count,
                              .data_block_count = 16 * host_count},
                   .should_poison = false});
  std::vector<std::pair<Process*, std::unique_ptr<FileSystem>>> hosts;
  for (uint32_t index = 0; index < host_count; ++index) {
    Process& process = cluster.get_simulator().add_process(fmt::format("host{}", index));
    hosts.emplace_back(&process,
                       FileSystem::join(process.get_pool(), {.image_cache_size = 0,
                                                             .read_ahead_size = 0,
                                                             .has_maintenance_thread = false,
                                                             .environment = &process})
                           .value());
  }
  FileSystem& first_host = *hosts.front().second;
  const InodeNumber tree = first_host.make_directory({}, kRootInode, "tree", 0777).value().inode;
  EXPECT_TRUE(first_host.create_cache_tree({}, tree));
  for (const char* name : {"old", "new"})
    EXPECT_TRUE(first_host.make_directory({}, tree, name, 0777));
  const auto publish_file = [](FileSystem& host, std::string_view directory) {
    EXPECT_TRUE(host.publish_entry(
        {}, kRootInode, fmt::format("tree/{}/{}", directory, host.get_host_index()), {}, {}));
  };
  const auto count_batches = [&] {
    uint64_t count = 0;
    for (const auto& [process, host] : hosts) count += host->get_counter(Counter::kBatches);
    return count;
  };
  for (const auto& [process, host] : hosts) publish_file(*host, "old");

  const uint64_t initial_count = count_batches();
  for (const auto& [process, host] : hosts)
    process->spawn_fiber([&, &host = *host] { publish_file(host, "new"); });
  EXPECT_TRUE(cluster.get_simulator().run_fibers(UINT32_MAX));
  return static_cast<double>(count_batches() - initial_count) / host_count;
}

TEST(WriteBurstTest, BatchesOfAPublicationDoNotGrowWithTheHostCount) {
  // About 30, refills included. It is over 150 if each commit adds only one shard.
  EXPECT_LE(measure_burst(128, 1), 50);
}

TEST(WriteBurstTest, DistributedDirectoryNeedsNoMoreBatches) {
  EXPECT_LE(measure_burst(128, 2), 50);
}

}  // namespace
}  // namespace poolfs::simulation
