// A host has a bounded number of sockets to a server, however many of its requests wait.
#include <spdlog/spdlog.h>

#include "pool/remote/request_limiter.h"
#include "pool/remote/surplus_tracker.h"
#include "remote/fault_proxy.h"
#include "remote/server_fixture.h"
#include "support/commands.h"

namespace poolfs::test {
namespace {

constexpr uint64_t kIncarnation = 42;
constexpr size_t kConnectionCount = 5 * kMaxRequestCount;

class SocketLimitTest : public ServerFixture {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    restart_server();
    proxy_ = std::make_unique<FaultProxy>(server_->get_address());
    pool_ =
        REQUIRE(RemotePool::open_url(proxy_->get_url(), {.stall_timeout = std::chrono::hours(1)}));
    for (auto& connection : connections_) connection = open_connection(*pool_, kIncarnation);
  }

  uint64_t get_socket_count() const { return server_->get_statistics().connection_count; }

  std::unique_ptr<FaultProxy> proxy_;
  std::shared_ptr<Pool> pool_;
  std::array<std::unique_ptr<PoolConnection>, kConnectionCount> connections_;
};

TEST_F(SocketLimitTest, SmallAndLargeBatchesOfManyThreadsShareFewSockets) {
  proxy_->set_delay(std::chrono::milliseconds(20));
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < kConnectionCount; ++index) {
    threads.emplace_back([this, index] {
      const ByteBuffer input(index % 2 == 0 ? 100 : 200'000, static_cast<std::byte>(index + 1));
      ByteBuffer output(input.size());
      const PoolOffset offset{index << 18};
      std::array batch = {PoolOperation::make_write(offset, input),
                          PoolOperation::make_read(offset, output)};
      EXPECT_OK(connections_[index]->execute(batch, {}));
      EXPECT_EQ(output, input);
    });
  }
  threads.clear();
  EXPECT_TRUE(wait_until([&] { return get_socket_count() <= kMaxRequestCount; }));
}

// The thread of a started batch may be waiting for another server.
TEST_F(SocketLimitTest, UnfinishedStartedBatchesDelayNoOtherBatch) {
  std::array<PoolOperation, kConnectionCount> stores;
  for (size_t index = 1; index < kConnectionCount; ++index) {
    stores[index] = PoolOperation::make_store(PoolOffset{index * sizeof(Word)}, {index});
    connections_[index]->start_batch({&stores[index], 1}, {});
  }
  ByteBuffer output(size_t{1} << 20);
  auto read = PoolOperation::make_read({}, output);
  EXPECT_OK(connections_[0]->execute({&read, 1}, {}));
  EXPECT_OK(store_value(*connections_[0], 1));
  EXPECT_TRUE(wait_until([&] { return get_socket_count() <= kMaxRequestCount; }));
  for (size_t index = kConnectionCount - 1; index != 0; --index) {
    EXPECT_OK(connections_[index]->finish_batch({&stores[index], 1}, {}));
    EXPECT_EQ(REQUIRE(memory_->get_memory().load_word(stores[index].offset)).value, index);
  }
}

TEST(RequestLimiterTest, LastPermitIsForASmallRequestAndAStopRequestEndsAWait) {
  RequestLimiter limiter;
  std::vector<RequestLimiter::Permit> permits;
  while (auto permit = limiter.try_acquire_permit(RequestKind::kLarge))
    permits.push_back(std::move(permit));
  EXPECT_EQ(permits.size(), kMaxRequestCount - 1);
  const std::jthread waiter([&](const std::stop_token& stop_token) {
    EXPECT_EQ(limiter.acquire_permit(RequestKind::kLarge, stop_token), nullptr);
  });
  const auto permit = limiter.try_acquire_permit(RequestKind::kSmall);
  EXPECT_NE(permit, nullptr);
  EXPECT_EQ(limiter.try_acquire_permit(RequestKind::kSmall), nullptr);
}

TEST(SurplusTrackerTest, KeepsAsManySocketsAsThePeriodHasNeeded) {
  SurplusTracker tracker;
  EXPECT_EQ(tracker.take_surplus_count(8, SurplusTracker::Clock::now()), 0);
  tracker.record_idle_count(5);
  EXPECT_EQ(tracker.take_surplus_count(8, tracker.get_end_time() - std::chrono::seconds(1)), 0);
  EXPECT_EQ(tracker.take_surplus_count(8, tracker.get_end_time()), 5);
  EXPECT_EQ(tracker.take_surplus_count(3, tracker.get_end_time()), 2);
  EXPECT_EQ(tracker.take_surplus_count(1, tracker.get_end_time()), 0);
}

TEST(TaskSchedulerTest, BlockedTasksDelayNoOtherTaskAndEndOnAStopRequest) {
  const auto scheduler = std::make_shared<TaskScheduler>();
  std::atomic<size_t> started_count = 0;
  std::list<TaskScheduler::Task> tasks;
  const auto block_thread = [&](const std::stop_token& stop_token) {
    ++started_count;
    EXPECT_TRUE(wait_until([&] { return stop_token.stop_requested(); }));
    return std::optional(TaskScheduler::Clock::now());
  };
  while (tasks.size() < 5) tasks.emplace_back(scheduler, block_thread).schedule_run();
  EXPECT_TRUE(wait_until([&] { return started_count == tasks.size(); }));
  tasks.clear();
  EXPECT_EQ(started_count, 5);
}

}  // namespace
}  // namespace poolfs::test
