// Stops a host at every pool access of borrowing a writer, returning it, and recovering a borrower.
// The PoolMonitor fails any store through a worker that the storing host does not own (R10), and
// the final check accounts for every unit and owner word (R7).
#include <gtest/gtest.h>

#include "simulation/cluster/final_check.h"
#include "simulation/scenario.h"
#include "simulation/test_scale.h"
#include "support/busy_workers.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {
namespace {

constexpr uint32_t kHostCount = 4;
constexpr uint32_t kWritersPerHost = 2;

// Exchanges two names while two other calls occupy the host's own writers, for at most 50 ms.
void rename_with_borrowed_writer(Scenario& scenario, Host& host) {
  const auto remaining_count = std::make_shared<int>(kWritersPerHost * 50);
  const auto wait_for_rename = [&host, remaining_count] {
    while (--*remaining_count > 0) host.process.sleep_for(std::chrono::milliseconds(1));
  };
  for (uint32_t index = 0; index < kWritersPerHost; ++index) {
    host.process.spawn_fiber([&scenario, &host, wait_for_rename] {
      test::run_with_busy_workers(*host.file_system, scenario.empty_directory,
                                  test::CallKind::kWrite, 1, wait_for_rename);
    });
  }
  host.process.sleep_for(std::chrono::milliseconds(10));
  Client(scenario.cluster, host)
      .execute(make_rename(scenario.first_directory, "n1", scenario.second_directory, "n0",
                           RenameMode::kExchange));
  *remaining_count = 0;
}

Host& join_new_host(Cluster& cluster) {
  Host& host = cluster.add_host();
  cluster.report_error(cluster.join_host(host));
  return host;
}

void prepare_worker_transfer(Scenario& scenario, Host& host) {
  host.process.spawn_fiber([&] { rename_with_borrowed_writer(scenario, host); });
  scenario.cluster.run_fibers();
  EXPECT_EQ(host.file_system->get_counter(Counter::kAddedWriters), 1);
}

Scenario::Action prepare_borrowing(Scenario& scenario) {
  return [&] { rename_with_borrowed_writer(scenario, scenario.victim_host); };
}

// Hosts join in both free records, which recalls the worker transfer.
Scenario::Action prepare_recall(Scenario& scenario) {
  prepare_worker_transfer(scenario, scenario.victim_host);
  for (int count = 0; count < 2; ++count) join_new_host(scenario.cluster);
  return [&] { scenario.cluster.run_maintenance(scenario.victim_host); };
}

// A third host dies in the middle of a commit of a borrowed writer, and the victim recovers it.
Scenario::Action prepare_recovery(Scenario& scenario) {
  constexpr uint64_t kMutationCount = 6;
  Cluster& cluster = scenario.cluster;
  Host& dead_host = join_new_host(cluster);
  prepare_worker_transfer(scenario, dead_host);
  dead_host.process.call_before_access(
      kMutationCount, [&] { cluster.crash_host(dead_host, CrashKind::kPowerLoss); },
      AccessFilter::kMutation);
  prepare_worker_transfer(scenario, dead_host);
  EXPECT_TRUE(dead_host.process.has_crashed());
  return [&] { cluster.fence_records(&dead_host.process, scenario.victim_host.process); };
}

class WorkerTransferTest : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  static void check_crash_points(const Scenario::Preparation& prepare) {
    const bool should_crash = std::get<1>(GetParam());
    bool is_stopped = true;
    uint64_t added_writer_count = 0;
    for (uint64_t access_index = 0; is_stopped; access_index += kSamplingPeriod) {
      Scenario scenario(std::get<0>(GetParam()), kHostCount, kWritersPerHost);
      Cluster& cluster = scenario.cluster;
      cluster.get_simulator().set_clock_frozen(false);
      scenario.execute_checked(scenario.victim,
                               make_update(scenario.empty_directory, {.mode = 0770}));
      is_stopped = scenario.run_victim(prepare, access_index, [&] {
        if (should_crash) return cluster.crash_host(scenario.victim_host, CrashKind::kKill);
        scenario.victim_host.process.pause();
      });
      // Before and after the victim's expiry or recovery, the others take any writer that they can.
      for (int round = 0; round < 2; ++round) {
        for (Host& host : cluster.get_hosts()) {
          if (&host == &scenario.victim_host || host.process.has_crashed()) continue;
          host.process.spawn_fiber([&] { rename_with_borrowed_writer(scenario, host); });
        }
        cluster.run_fibers();
        if (round == 0)
          scenario.run_as_survivor([&] { cluster.expire_other_hosts(scenario.survivor_host); });
      }
      const Result<Statistics> result = scenario.finish_scenario();
      ASSERT_TRUE(result) << "access " << access_index << ": " << describe_error(result.error());
      added_writer_count += result->get_counter(Counter::kAddedWriters);
    }
    EXPECT_GT(added_writer_count, 0);
  }
};

TEST_P(WorkerTransferTest, Borrowing) { check_crash_points(prepare_borrowing); }
TEST_P(WorkerTransferTest, Recall) { check_crash_points(prepare_recall); }
TEST_P(WorkerTransferTest, RecoveryOfABorrower) { check_crash_points(prepare_recovery); }

INSTANTIATE_TEST_SUITE_P(Simulation, WorkerTransferTest,
                         testing::Combine(testing::Bool(), testing::Bool()), [](const auto& info) {
                           return std::string(std::get<0>(info.param) ? "Remote" : "Mapped") +
                                  (std::get<1>(info.param) ? "Crash" : "Pause");
                         });

TEST(PartitionedWorkerTransferTest, SearchForAWriterStartsInTheHomePartition) {
  Cluster cluster({.simulator = {.is_remote = true},
                   .format = {.max_hosts = 16,
                              .partition_count = 8,
                              .workers_per_host = kWritersPerHost,
                              .hazard_slots_per_host = 16,
                              .removal_log_capacity = 8,
                              .bucket_count = 512,
                              .record_count = 1024,
                              .word_line_count = 1024,
                              .listing_page_count = 512,
                              .data_block_count = 256},
                   .should_poison = false});
  FileSystem& file_system = *join_new_host(cluster).file_system;
  const InodeNumber directory =
      REQUIRE(file_system.make_directory({}, kRootInode, "d", 0770)).inode;
  const auto& servers = cluster.get_simulator().get_servers();
  std::vector<uint64_t> request_counts;
  test::run_with_busy_workers(file_system, directory, test::CallKind::kWrite, kWritersPerHost, [&] {
    for (const auto& server : servers) request_counts.push_back(server.get_request_count());
    REQUIRE(file_system.make_directory({}, kRootInode, "other", 0770));
    for (size_t index = 0; index < servers.size(); ++index)
      request_counts[index] = servers[index].get_request_count() - request_counts[index];
  });
  EXPECT_EQ(file_system.get_counter(Counter::kAddedWriters), 1);
  // The writer's new connection checks the host record, and then loads the status word.
  EXPECT_EQ(std::ranges::min(request_counts), 2);
}

}  // namespace
}  // namespace poolfs::simulation
