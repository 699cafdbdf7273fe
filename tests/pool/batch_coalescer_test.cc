#include "pool/remote/batch_coalescer.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/thread/urgent_scope.h"
#include "support/commands.h"

namespace poolfs::test {
namespace {

// With at most three other requests in flight, an urgent batch never waits for another thread.
TEST(BatchCoalescerTest, UrgentBatchSendsTheWaitingBatchesOnItsOwnThread) {
  constexpr uint64_t kOtherThreadCount = 3;
  constexpr PoolOffset kUrgentOffset{kOtherThreadCount * sizeof(Word)};
  std::atomic<bool> has_queueing_delay = false;
  std::atomic<int> shared_urgent_request_count = 0;
  BatchCoalescer coalescer(
      [&](std::span<PoolOperation> operations, uint64_t, const std::stop_token&) -> RequestOutcome {
        for (PoolOperation& operation : operations) {
          operation.observed.value = to_integer(operation.offset) + 1;
          if (operation.offset != kUrgentOffset) continue;
          EXPECT_TRUE(UrgentScope::is_thread_urgent());
          if (operations.size() > 1) ++shared_urgent_request_count;
        }
        if (has_queueing_delay) std::this_thread::sleep_for(std::chrono::milliseconds(20));
        return {operations.size()};
      });
  const auto execute_comparison = [&](PoolOffset offset) {
    auto comparison = PoolOperation::make_compare(offset, {});
    EXPECT_TRUE(coalescer.execute_batch({&comparison, 1}, 1, {}).result);
    EXPECT_EQ(comparison.observed.value, to_integer(offset) + 1);
  };
  // Measures the round-trip time without a queue.
  for (int index = 0; index < 50; ++index) execute_comparison(PoolOffset{0});
  has_queueing_delay = true;

  std::array<std::jthread, kOtherThreadCount> threads;
  for (uint64_t index = 0; index < kOtherThreadCount; ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        execute_comparison(PoolOffset{index * sizeof(Word)});
        // Different pauses make some batches arrive while a request is in flight.
        std::this_thread::sleep_for(std::chrono::milliseconds(2 * index));
      }
    });
  }
  const UrgentScope urgent_scope(true);
  EXPECT_TRUE(wait_until([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    execute_comparison(kUrgentOffset);
    return shared_urgent_request_count >= 10;
  }));
}

}  // namespace
}  // namespace poolfs::test
