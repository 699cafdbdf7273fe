// How many calls one host runs at once, and what becomes of the writers that it borrows.
#include <malloc.h>

#include <thread>

#include "common/thread/interruptible_sleep.h"
#include "library/concurrency.h"
#include "library/manual_clock_fixture.h"
#include "support/busy_workers.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

class WorkerCountTest : public ManualClockTest {
 protected:
  static constexpr uint32_t kHostCount = 16;
  static constexpr uint32_t kWritersPerHost = 8;
  // Each record but those of `first_` and `second_` lends six.
  static constexpr uint32_t kMaxWriterCount = kWritersPerHost + 6 * (kHostCount - 2);

  void SetUp() override {
    create_pool(
        {.format = {.max_hosts = kHostCount, .lease = kLease, .workers_per_host = kWritersPerHost}},
        environment_.make_host_options());
    directory_ = REQUIRE(first_->make_directory({}, kRootInode, "directory", 0770)).inode;
  }

  // Returns false if the last of the calls has not started within `timeout`.
  bool run_calls_at_once(
      const TestHost& host, CallKind kind, size_t call_count,
      const std::function<void()>& action = [] {}, std::chrono::milliseconds timeout = 30s) const {
    const std::stop_source stop_source;
    const std::jthread timer([&](const std::stop_token& stop_token) {
      if (sleep_unless_stopped(timeout, stop_token)) stop_source.request_stop();
    });
    bool has_run = false;
    run_with_busy_workers(
        *host.operator->(), directory_, kind, call_count,
        [&] {
          action();
          has_run = true;
        },
        stop_source.get_token());
    return has_run;
  }

  // The last writer is left with a reservation.
  void borrow_all_writers(const TestHost& host) const {
    EXPECT_TRUE(run_calls_at_once(host, CallKind::kWrite, kMaxWriterCount - 1,
                                  [&] { REQUIRE(host.write_file("file", "content")); }));
  }

  HostStatus read_host_status(const TestHost& host) const {
    const PoolStatus status = pool_->read_status();
    return *std::ranges::find(status.hosts, host->get_host_index(), &HostStatus::index);
  }

  InodeNumber directory_{};
};
INSTANTIATE_FOR_BACKENDS(WorkerCountTest);

TEST_P(WorkerCountTest, ReadersAreAddedOnDemandAndFreedWhenIdle) {
  const size_t initial_size = mallinfo2().uordblks;
  ASSERT_TRUE(run_calls_at_once(first_, CallKind::kRead, 200));
  const size_t peak_size = mallinfo2().uordblks;
  const uint64_t lookup_count = first_->get_counter(Counter::kTableLookups);
  run_maintenance_for(11s, {first_, second_});
  EXPECT_LE(mallinfo2().uordblks, initial_size + (peak_size - initial_size) / 10);
  EXPECT_GE(first_->get_counter(Counter::kTableLookups), lookup_count);
}

TEST_P(WorkerCountTest, WritersAreBorrowedOnDemandAndReturnedWhenIdle) {
  const uint64_t initial_size = read_host_status(first_).reserved_bytes;
  borrow_all_writers(first_);
  EXPECT_EQ(pool_->read_status().hosts.size(), 2);
  EXPECT_EQ(read_host_status(first_).writer_count, kMaxWriterCount);
  EXPECT_GT(read_host_status(first_).reserved_bytes, initial_size);
  EXPECT_FALSE(run_calls_at_once(
      first_, CallKind::kWrite, kMaxWriterCount + 1, [] {}, 100ms));
  pool_->check_exactly();
  run_maintenance_for(11s, {first_, second_});
  EXPECT_EQ(read_host_status(first_).writer_count, kWritersPerHost);
  EXPECT_EQ(pool_->check_exactly().data_blocks.reserved, new_pool_report_.data_blocks.reserved);
  borrow_all_writers(second_);
}

TEST_P(WorkerCountTest, EveryRecordCanBeJoinedWhileTheBorrowerIsPaused) {
  borrow_all_writers(first_);
  std::vector<TestHost> hosts;
  while (hosts.size() < kHostCount - 2) {
    const TestHost& host = hosts.emplace_back(pool_->join_host(environment_.make_host_options()));
    EXPECT_OK(host.write_file("file", "other content"));
    EXPECT_EQ(read_host_status(host).writer_count, 2);
  }
  // One sweep returns the borrowed workers, although they have just been used.
  run_maintenance_for(100ms, {first_});
  EXPECT_EQ(read_host_status(first_).writer_count, kWritersPerHost);
  EXPECT_TRUE(run_calls_at_once(hosts.back(), CallKind::kWrite, kWritersPerHost));
}

TEST_P(WorkerCountTest, RecoveryReturnsTheBorrowedWorkersOfAKilledHost) {
  HostProcess process(*pool_, [&](const TestHost& host, HostProcess::Progress& progress) {
    run_calls_at_once(host, CallKind::kWrite, 64, [&] {
      REQUIRE(host.write_file("file", "content"));
      wait_for_kill(progress);
    });
  });
  process.wait_for_progress(1);
  process.kill_process();
  run_maintenance_for(kLease / 2, {first_, second_});
  EXPECT_EQ(reclaim_and_check().data_blocks.reserved, new_pool_report_.data_blocks.reserved);
  borrow_all_writers(first_);
}

TEST_P(WorkerCountTest, ConcurrentAppendsSurviveTransfersAndReturns) {
  constexpr int kThreadCount = 32;
  std::atomic<int> running_count = kThreadCount;
  run_threads(kThreadCount + 1, [&](int index) {
    if (index == kThreadCount) {
      while (running_count > 0) run_maintenance_for(1s, {first_, second_});
      return;
    }
    const TestHost& host = index % 2 == 0 ? first_ : second_;
    File file = REQUIRE(host.open(std::to_string(index), O_RDWR | O_CREAT));
    for (int round = 0; round < 10; ++round) {
      EXPECT_TRUE(run_calls_at_once(host, CallKind::kWrite, 1, [&] {
        std::this_thread::sleep_for(5ms);
        EXPECT_OK(append_string(file, "x"));
      }));
    }
    EXPECT_EQ(REQUIRE(read_to_end(file)), "xxxxxxxxxx");
    --running_count;
  });
}

}  // namespace
}  // namespace poolfs::test
