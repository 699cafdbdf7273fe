// Expiry of paused hosts, recovery of killed ones, and fencing.
#include "admin/admin.h"
#include "host/host_table.h"
#include "host/worker/worker_pool.h"
#include "library/concurrency.h"
#include "library/manual_clock_fixture.h"
#include "support/commands.h"
#include "txn/protocol.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

using HostFailureTest = ManualClockTest;
INSTANTIATE_FOR_BACKENDS(HostFailureTest);

std::string generate_version(uint64_t version) {
  return generate_content(version, 1 + version * 7919 % 60'000);
}

// Publishes versions 1, 2, ... under one name, and reports each after its rename returns.
void publish_versions(const TestHost& host, HostProcess::Progress& progress) {
  for (uint64_t version = 1;; ++version) {
    REQUIRE(host.write_file("temporary", generate_version(version)));
    REQUIRE(host.rename("temporary", "published"));
    progress = version;
  }
}

void hold_orphan_open(const TestHost& host, HostProcess::Progress& progress) {
  File file = REQUIRE(host.open("orphan", O_RDWR | O_CREAT));
  REQUIRE(write_string(file, 0, "content"));
  REQUIRE(host.unlink("orphan"));
  wait_for_kill(progress);
}

TEST_P(HostFailureTest, HeartbeatPreventsExpiry) {
  run_maintenance_for(3 * kLease, {first_, second_});
  EXPECT_EQ(first_->get_counter(Counter::kExpiredHosts), 0);
  EXPECT_EQ(second_->get_counter(Counter::kExpiredHosts), 0);
}

TEST_P(HostFailureTest, StallOfObserverExpiresNobody) {
  run_maintenance_for(1s, {first_});
  environment_.advance_time(100 * kLease);
  run_maintenance_for(1s, {first_});
  EXPECT_EQ(pool_->read_host_state(second_->get_host_index()), HostState::kLive);
}

TEST_P(HostFailureTest, ExpiredHostKeepsReservationsAndResumes) {
  ASSERT_OK(second_.write_file("before", "before"));
  const uint64_t reserved_count = pool_->check_exactly().data_blocks.reserved;
  ASSERT_GT(reserved_count, new_pool_report_.data_blocks.reserved);
  expire_second_host();
  EXPECT_EQ(first_->get_counter(Counter::kExpiredHosts), 1);
  ASSERT_OK(first_->reclaim_space());
  EXPECT_EQ(pool_->check_exactly().data_blocks.reserved, reserved_count);
  ASSERT_OK(second_.write_file("after", "after"));
  EXPECT_EQ(REQUIRE(first_.read_file("after")), "after");
}

TEST_P(HostFailureTest, KilledHostIsRecoveredWithinLease) {
  HostProcess process(*pool_, hold_orphan_open);
  process.wait_for_progress(1);
  EXPECT_EQ(reclaim_and_check().orphan_count, 1);
  process.kill_process();
  run_maintenance_for(kLease / 2, {first_, second_});
  EXPECT_EQ(pool_->read_host_state(process.get_host_index()), HostState::kFree);
  const CheckReport report = reclaim_and_check();
  EXPECT_EQ(report.data_blocks.free, new_pool_report_.data_blocks.free);
  EXPECT_EQ(report.records.reserved, new_pool_report_.records.reserved);
}

TEST_P(HostFailureTest, KilledPublisherLosesNoConfirmedVersionAndLeaksNothing) {
  for (int round = 1; round <= 25; ++round) {
    HostProcess process(*pool_, publish_versions);
    // A joining host waits 2 s for a clock tick of the live hosts.
    ASSERT_TRUE(wait_until([&] {
      environment_.advance_time(1ms);
      return first_->run_maintenance() && process.get_progress() > 0;
    }));
    process.wait_for_progress(process.get_progress() + round);
    process.kill_process();
    const uint64_t confirmed = process.get_progress();
    run_maintenance_for(kLease / 2, {first_, second_});
    const std::string content = REQUIRE(first_.read_file("published"));
    ASSERT_TRUE(content == generate_version(confirmed) ||
                content == generate_version(confirmed + 1));
    ASSERT_OK(first_.clear_directory(""));
    const CheckReport report = reclaim_and_check();
    ASSERT_EQ(report.data_blocks.free, new_pool_report_.data_blocks.free) << "round " << round;
  }
}

TEST_P(HostFailureTest, PausedPublisherBlocksNobodyAndDamagesNothing) {
  HostProcess process(*pool_, publish_versions);
  for (int round = 0; round < 25; ++round) {
    process.wait_for_progress(process.get_progress() + 2);
    process.pause_process();
    const std::string content = generate_content(round, 1 << 20);
    ASSERT_OK(first_.write_file("other", content));
    ASSERT_OK(first_.rename("other", "published"));
    ASSERT_OK(first_.write_file("stable", content));
    ASSERT_OK(first_->reclaim_space());
    process.resume_process();
    process.wait_for_progress(process.get_progress() + 2);
    ASSERT_TRUE(REQUIRE(second_.read_file("stable")) == content);
  }
}

TEST_P(HostFailureTest, HostWithoutEvidenceOfDeathNeedsFence) {
  environment_.hide_liveness();
  HostProcess process(*pool_, hold_orphan_open);
  process.wait_for_progress(1);
  process.kill_process();
  run_maintenance_for(2 * kLease, {first_, second_});
  EXPECT_EQ(pool_->read_host_state(process.get_host_index()), HostState::kExpired);
  EXPECT_GT(reclaim_and_check().records.reserved, new_pool_report_.records.reserved);

  // Only the server can stop the stores of a host that may be paused.
  const auto fence_process = [&](const FenceOptions& options) {
    return REQUIRE(fence_host(pool_->open(), process.get_host_index(), options, environment_));
  };
  if (GetParam() == Backend::kMapped) {
    EXPECT_EQ(fence_process({}), FenceOutcome::kExpired);
    EXPECT_EQ(pool_->read_host_state(process.get_host_index()), HostState::kExpired);
    EXPECT_GT(reclaim_and_check().records.reserved, new_pool_report_.records.reserved);
  }
  EXPECT_EQ(fence_process({.is_powered_off = GetParam() == Backend::kMapped}),
            FenceOutcome::kRecovered);
  EXPECT_EQ(pool_->read_host_state(process.get_host_index()), HostState::kFree);
  EXPECT_EQ(reclaim_and_check().records.reserved, new_pool_report_.records.reserved);
}

TEST_P(HostFailureTest, RunningHostIsFencedOnlyThroughServer) {
  ASSERT_OK(second_.write_file("before", "before"));
  const auto result = fence_host(pool_->open(), second_->get_host_index());
  EXPECT_ERRNO(result, GetParam() == Backend::kMapped ? EBUSY : 0);
  // The request that discovers the fence may fail. The host then joins anew.
  EXPECT_THAT(get_errno(second_.write_file("after", "after")), testing::AnyOf(0, EIO));
  ASSERT_OK(second_.write_file("after", "after"));
  EXPECT_EQ(REQUIRE(first_.read_file("after")), "after");
}

// An operator on another machine cannot remove the state file.
TEST_P(HostFailureTest, FencedHostRemovesItsStateFile) {
  const auto pool_context = REQUIRE(attach_pool(pool_->open(), environment_));
  ReconnectingConnection connection(*pool_context);
  const HostIndex index{second_->get_host_index()};
  const Word word = REQUIRE(load_word(connection, pool_context->layout.get_host_word(index)));
  const uint64_t incarnation = HostRecord::decode(word.value).incarnation;
  const HostState state = second_->is_remote() ? HostState::kFenced : HostState::kDead;
  ASSERT_TRUE(REQUIRE(change_host_state(connection, index, word, state)));
  EXPECT_EQ(environment_.probe_liveness(incarnation), Liveness::kRunning);
  ASSERT_OK(second_->run_maintenance());
  EXPECT_EQ(environment_.probe_liveness(incarnation), Liveness::kUnknown);
}

TEST_P(HostFailureTest, FencedIncarnationsAreDestroyed) {
  const auto pool_context = REQUIRE(attach_pool(pool_->open(), environment_));
  ReconnectingConnection connection(*pool_context);
  const auto fence_and_count_descriptors = [&] {
    const HostIndex index{second_->get_host_index()};
    const Word word = REQUIRE(load_word(connection, pool_context->layout.get_host_word(index)));
    EXPECT_TRUE(
        REQUIRE(declare_dead(connection, index, HostRecord::decode(word.value).incarnation)));
    for (int step = 0; step < 2; ++step) REQUIRE(second_->run_maintenance());
    REQUIRE(second_.write_file("file", "content"));
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  constexpr int kFenceCount = 30;
  const auto initial_count = fence_and_count_descriptors();
  for (int index = 0; index < kFenceCount; ++index) {
    // The number of workers that have connected varies.
    ASSERT_LE(fence_and_count_descriptors(), initial_count + kFenceCount / 2);
  }
  EXPECT_GT(second_->get_counter(Counter::kCommits), kFenceCount);
}

TEST_P(HostFailureTest, IncarnationStaysInUseWhileAWorkerIsBorrowed) {
  const auto pool_context = REQUIRE(attach_pool(pool_->open(), environment_));
  ReconnectingConnection connection(*pool_context);
  const auto host = REQUIRE(Host::join(connection));
  WorkerPool workers(pool_context->layout, environment_);
  workers.set_latest_host(*host);
  for (const WorkerKind kind : {WorkerKind::kReader, WorkerKind::kWriter}) {
    size_t index = 0;
    {
      const WorkerLease lease = REQUIRE(workers.borrow_worker(kind, {}));
      EXPECT_FALSE(workers.skip_free_workers(index));
    }
    EXPECT_TRUE(workers.skip_free_workers(index));
  }
  ASSERT_OK(host->leave());
}

TEST_P(HostFailureTest, StatusDoesNotNameARecordsPreviousOwner) {
  const auto pool_context = REQUIRE(attach_pool(pool_->open(), environment_));
  ReconnectingConnection connection(*pool_context);
  const uint32_t index = pool_->join_host()->get_host_index();
  const PoolOffset address = pool_context->layout.get_host_word(HostIndex{index});
  const auto store_record = [&](uint64_t value) {
    ASSERT_TRUE(
        REQUIRE(swap_word(connection, address, REQUIRE(load_word(connection, address)), value)));
  };
  store_record(HostRecord{HostState::kLive, false, 1}.encode());
  const PoolStatus status = pool_->read_status();
  EXPECT_EQ(status.hosts.size(), 3);
  for (const HostStatus& host : status.hosts) {
    EXPECT_EQ(host.host_name.empty(), host.index == index);
    EXPECT_EQ(host.pid == 0, host.index == index);
  }
  store_record(0);
}

TEST_P(HostFailureTest, FenceRefusesUnknownHost) {
  EXPECT_FALSE(fence_host(pool_->open(), pool_->read_status().max_hosts));
}

using HostLimitTest = LibraryTest;
INSTANTIATE_FOR_BACKENDS(HostLimitTest);

TEST_P(HostLimitTest, JoinReusesRecordsOfHostsThatLeftOrDied) {
  create_pool({.format = {.max_hosts = 3}});
  for (int round = 0; round < 3; ++round) {
    HostProcess process(*pool_, hold_orphan_open);
    process.wait_for_progress(1);
    EXPECT_ERRNO(FileSystem::join(pool_->open()), EUSERS);
    process.kill_process();
    ASSERT_OK(pool_->join_host().write_file(std::to_string(round), "content"));
  }
  EXPECT_EQ(reclaim_and_check().orphan_count, 0);
}

}  // namespace
}  // namespace poolfs::test
