#include "pool/remote/batch_coalescer.h"

#include <gmock/gmock.h>

#include <thread>

#include "common/thread/urgent_scope.h"
#include "support/commands.h"

namespace poolfs::test {
namespace {

// Only the test advances the clock. A request stays in flight while the test's thread runs further
// batches from inside it.
class BatchCoalescerTest : public testing::Test {
 protected:
  using Clock = BatchCoalescer::Clock;

  static constexpr uint64_t kLostOffset = 4096;

  void execute_comparison(uint64_t offset) {
    auto comparison = PoolOperation::make_compare(PoolOffset{offset}, {});
    EXPECT_TRUE(coalescer_.execute_batch({&comparison, 1}, 1, {}).result);
    EXPECT_EQ(comparison.observed.value, offset + 1);
  }

  void run_during_request(std::function<void()> action) {
    next_action_ = std::move(action);
    execute_comparison(0);
  }

  void delay_request() { time_ += std::chrono::milliseconds(20); }

  // Runs `action` on an urgent thread, while other batches must wait.
  void run_under_congestion(const std::function<void()>& action) {
    // Measures the round-trip time without a queue.
    const UrgentScope urgent_scope(true);
    for (int index = 0; index < 50; ++index) execute_comparison(0);
    run_during_request([&] {
      run_during_request([&] {
        // A queueing delay under concurrent load reduces the window to one request.
        for (int index = 0; index < 50; ++index) run_during_request([this] { delay_request(); });
        run_during_request(action);
      });
    });
  }

  RequestOutcome execute_request(std::span<PoolOperation> operations) {
    std::unique_lock lock(request_mutex_);
    // After a refusal, each batch of the request is sent again by its own thread.
    EXPECT_TRUE(UrgentScope::is_thread_urgent() || has_refused_);
    request_offsets_.clear();
    for (PoolOperation& operation : operations) {
      if (operation.kind != PoolOperation::Kind::kCompare) continue;
      operation.observed.value = request_offsets_.emplace_back(to_integer(operation.offset)) + 1;
    }
    if (std::ranges::count(request_offsets_, kLostOffset) != 0) {
      has_refused_ = true;
      return {make_corruption_error("the page is lost")};
    }
    const auto action = std::exchange(next_action_, nullptr);
    lock.unlock();
    if (action) action();
    return {operations.size()};
  }

  // Far ahead of the real clock, so that no wait of the coalescer times out.
  Clock::time_point time_ = Clock::now() + std::chrono::hours(24);
  std::atomic<uint64_t> clock_read_count_ = 0;
  std::mutex request_mutex_;
  bool has_refused_ = false;
  std::function<void()> next_action_;
  std::vector<uint64_t> request_offsets_;  // Of the latest request.
  BatchCoalescer coalescer_{[this](std::span<PoolOperation> operations, uint64_t,
                                   const std::stop_token&) { return execute_request(operations); },
                            [this] {
                              ++clock_read_count_;
                              return time_;
                            }};
};

// With at most three other requests in flight, an urgent batch never waits for another thread.
TEST_F(BatchCoalescerTest, UrgentBatchSendsTheWaitingBatchesOnItsOwnThread) {
  constexpr uint64_t kWaitingOffset = sizeof(Word);
  constexpr uint64_t kUrgentOffset = 2 * sizeof(Word);
  const auto send_urgent_batches = [&] {
    next_action_ = [this] { delay_request(); };
    execute_comparison(kUrgentOffset);
    EXPECT_THAT(request_offsets_, testing::ElementsAre(kUrgentOffset));

    // The waiter holds the coalescer's mutex from before it reads the clock until it waits.
    const uint64_t read_count = clock_read_count_;
    const std::jthread waiter([&] { execute_comparison(kWaitingOffset); });
    ASSERT_TRUE(wait_until([&] { return clock_read_count_ != read_count; }));
    execute_comparison(kUrgentOffset);
    EXPECT_THAT(request_offsets_, testing::ElementsAre(kWaitingOffset, kUrgentOffset));
  };
  run_under_congestion(send_urgent_batches);
}

TEST_F(BatchCoalescerTest, LostPageFailsOnlyItsOwnBatchOfARequest) {
  run_under_congestion([&] {
    const uint64_t read_count = clock_read_count_;
    const std::jthread waiter([&] { execute_comparison(sizeof(Word)); });
    ASSERT_TRUE(wait_until([&] { return clock_read_count_ != read_count; }));
    auto comparison = PoolOperation::make_compare(PoolOffset{kLostOffset}, {});
    EXPECT_TRUE(is_corruption(coalescer_.execute_batch({&comparison, 1}, 1, {}).result));
  });
}

// Runs 8 batches while all permits are taken. Two of them fill one request.
int count_requests_without_permits() {
  std::atomic<int> request_count = 0;
  BatchCoalescer coalescer(
      [&](std::span<PoolOperation> operations, uint64_t, const std::stop_token&) {
        ++request_count;
        for (PoolOperation& operation : operations) {
          if (operation.kind == PoolOperation::Kind::kRead)
            *static_cast<std::byte*>(operation.output) = std::byte{1};
        }
        return RequestOutcome{operations.size()};
      });
  std::vector<RequestLimiter::Permit> permits(kMaxRequestCount);
  for (auto& permit : permits)
    permit = coalescer.get_limiter().try_acquire_permit(RequestKind::kSmall);
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      std::vector<std::byte> output(100'000);
      auto read = PoolOperation::make_read(PoolOffset{0}, output);
      EXPECT_TRUE(coalescer.execute_batch({&read, 1}, 1, {}).result);
      EXPECT_EQ(output.front(), std::byte{1});
    });
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  permits.clear();
  threads.clear();
  return request_count;
}

// A thread that starts late sends a request of its own, so the test repeats the attempt.
TEST(BatchCoalescerPermitTest, BatchesBehindAFullGroupShareRequests) {
  EXPECT_TRUE(wait_until([] { return count_requests_without_permits() == 4; }));
}

}  // namespace
}  // namespace poolfs::test
