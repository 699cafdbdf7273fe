// The host records, heartbeats and clock words of a partitioned pool.
#include <gtest/gtest.h>

#include "format/clock_words.h"
#include "host/host.h"
#include "simulation/scenario.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {
namespace {

constexpr uint32_t kPartitionCount = 4;
constexpr auto kLease = kLeaseTicks * kTickInterval;

struct PartitionedCluster {
  explicit PartitionedCluster(uint32_t host_count) {
    for (uint32_t index = 0; index < host_count; ++index)
      REQUIRE(cluster.join_host(cluster.add_host(/*machine_index=*/index)));
  }

  Host& get_host(size_t index) { return cluster.get_hosts()[index]; }
  const Layout& get_layout() const { return cluster.get_layout(); }

  uint64_t read_value(PoolOffset address) {
    Word word;
    std::memcpy(&word, &cluster.get_simulator().get_memory()[to_integer(address)], sizeof(word));
    return word.value;
  }

  HostState read_state(HostIndex host, PartitionIndex partition) {
    return HostRecord::decode(read_value(get_layout().get_host_word(host, partition))).state;
  }

  void expect_state(HostIndex host, HostState state) {
    for (const PartitionIndex partition : get_layout().get_partitions())
      EXPECT_EQ(read_state(host, partition), state) << "partition " << to_integer(partition);
  }

  void spawn_maintenance(Host& host, int64_t tick_count) {
    host.process.spawn_fiber([this, &host, tick_count] {
      for (int64_t tick = 0; tick < tick_count; ++tick) {
        host.process.sleep_for(kTickInterval);
        cluster.run_maintenance(host);
      }
    });
  }

  // Returns false if `author` has set the state before its access with `access_index`.
  bool start_state_change(Host& author, HostIndex host, HostState state, uint64_t access_index,
                          const std::function<void()>& stop) {
    Process& process = author.process;
    process.spawn_fiber([=, &process] {
      const auto pool_context = REQUIRE(attach_pool(process.get_pool(), process));
      ReconnectingConnection connection(*pool_context);
      const Word word = REQUIRE(load_word(connection, pool_context->layout.get_host_word(host)));
      process.call_before_access(access_index, stop);
      std::ignore = change_host_state(connection, host, word, state);
      process.call_before_access(0, nullptr);
    });
    cluster.run_fibers();
    return process.is_paused() || process.has_crashed();
  }

  Cluster cluster{{.simulator = {.is_remote = true},
                   .format = {.max_hosts = 8,
                              .lease = kLease,
                              .partition_count = kPartitionCount,
                              .workers_per_host = 1,
                              .hazard_slots_per_host = 16,
                              .removal_log_capacity = 2,
                              .bucket_count = 32,
                              .record_count = 512,
                              .word_line_count = 256,
                              .listing_page_count = 256,
                              .data_block_count = 256}}};
};

HostIndex get_index(const Host& host) { return HostIndex{host.file_system->get_host_index()}; }

TEST(RecordCopyTest, WatcherFinishesAnExpiryWhoseAuthorHasDied) {
  uint64_t access_index = 0;
  for (bool is_stopped = true; is_stopped; ++access_index) {
    SCOPED_TRACE(access_index);
    PartitionedCluster farm(2);
    const HostIndex silent_host = get_index(farm.get_host(1));
    Host& author = farm.cluster.add_host();
    is_stopped = farm.start_state_change(author, silent_host, HostState::kExpired, access_index,
                                         [&] { author.process.crash(); });
    farm.spawn_maintenance(farm.get_host(0), kLeaseTicks + kPartitionCount + 2);
    farm.cluster.run_fibers();
    farm.expect_state(silent_host, HostState::kExpired);
  }
  EXPECT_GT(access_index, 2 * kPartitionCount);
}

TEST(RecordCopyTest, RenewalOutlastsAnExpiryWhoseAuthorWasPaused) {
  uint64_t access_index = 0;
  for (bool is_stopped = true; is_stopped; ++access_index) {
    SCOPED_TRACE(access_index);
    PartitionedCluster farm(1);
    Host& host = farm.get_host(0);
    Host& author = farm.cluster.add_host();
    is_stopped = farm.start_state_change(author, get_index(host), HostState::kExpired, access_index,
                                         [&] { author.process.pause(); });
    farm.spawn_maintenance(host, 1);
    farm.cluster.run_fibers();
    farm.expect_state(get_index(host), HostState::kLive);
    author.process.resume();
    farm.cluster.run_fibers();
    // The author may only now have expired the record itself.
    const PartitionIndex home = farm.get_layout().get_home_partition(get_index(host));
    farm.expect_state(get_index(host), farm.read_state(get_index(host), home));
  }
  EXPECT_GT(access_index, 2 * kPartitionCount);
}

TEST(RecordCopyTest, HostWritesInNoPartitionAfterAFenceWhoseAuthorHasDied) {
  uint64_t access_index = 0;
  for (bool is_stopped = true; is_stopped; ++access_index) {
    SCOPED_TRACE(access_index);
    PartitionedCluster farm(1);
    Process& process = farm.cluster.add_host(/*machine_index=*/1).process;
    const auto pool_context = REQUIRE(attach_pool(process.get_pool(), process));
    ReconnectingConnection joining_connection(*pool_context);
    const auto host = REQUIRE(poolfs::Host::join(joining_connection));
    Host& author = farm.cluster.add_host();
    is_stopped = farm.start_state_change(author, host->get_index(), HostState::kFenced,
                                         access_index, [&] { author.process.crash(); });
    farm.spawn_maintenance(farm.get_host(0), 1);
    farm.cluster.run_fibers();
    const Layout& layout = farm.get_layout();
    if (farm.read_state(host->get_index(), layout.get_home_partition(host->get_index())) ==
        HostState::kLive) {
      continue;
    }
    for (const PartitionIndex partition : layout.get_partitions()) {
      PoolContext context(*pool_context, host->get_index(), host->get_pool_context().incarnation);
      const InodeNumber inode = kRootInode;
      auto write = PoolOperation::make_write(
          layout.get_hazard_slot(host->get_index(), 0, partition), get_bytes(inode));
      EXPECT_EQ(get_retry_reason(ReconnectingConnection(context).execute_writes({&write, 1})),
                RetryReason::kFenced);
    }
  }
  EXPECT_GT(access_index, 2 * kPartitionCount);
}

// A fiber of a host omits the tasks in which others wait, as the threads of a host would.
TEST(RecordCopyTest, OutageOfOnePartitionExpiresNoHost) {
  for (uint32_t partition = 0; partition < kPartitionCount; ++partition) {
    SCOPED_TRACE(partition);
    PartitionedCluster farm(6);
    for (Host& host : farm.cluster.get_hosts()) {
      for (int count = 0; count < 5; ++count) farm.spawn_maintenance(host, 5 * kLeaseTicks);
    }
    Process& controller = farm.cluster.get_simulator().get_controller();
    controller.spawn_fiber([&] {
      controller.sleep_for(kLease);
      farm.cluster.get_simulator().get_servers()[partition].pause_for(3 * kLease);
    });
    farm.cluster.run_fibers();
    EXPECT_EQ(farm.cluster.get_failure(), std::nullopt);
    for (const Host& host : farm.cluster.get_hosts()) EXPECT_EQ(host.expiry_count, 0);
  }
}

TEST(RecordCopyTest, EveryClockWordIsCurrentBesideASingleHost) {
  PartitionedCluster farm(1);
  Host& host = farm.get_host(0);
  for (uint32_t tick = 0; tick < 4 * kPartitionCount; ++tick) {
    const Timestamp time = host.file_system->get_time();
    farm.spawn_maintenance(host, 1);
    farm.cluster.run_fibers();
    for (const PartitionIndex partition : farm.get_layout().get_partitions()) {
      const PoolOffset address = ClockWord::get_address(farm.get_layout(), partition);
      EXPECT_GT(ClockWord::decode(farm.read_value(address)).time, time);
    }
  }
}

}  // namespace
}  // namespace poolfs::simulation
