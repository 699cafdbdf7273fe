#include "pool/remote/congestion_window.h"

#include <gtest/gtest.h>

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;
using Clock = CongestionWindow::Clock;

class CongestionWindowTest : public testing::Test {
 protected:
  // Simulates requests of `round_trip` for `duration`, with `thread_count` batches in flight.
  void run_load(size_t thread_count, Clock::duration round_trip, Clock::duration duration = 1s) {
    for (const auto end_time = now_ + duration; now_ < end_time; now_ += round_trip) {
      window_.record_arrival(thread_count - 1);
      window_.record_round_trip(now_, now_ + round_trip);
    }
  }

  CongestionWindow window_;
  Clock::time_point now_{};
};

TEST_F(CongestionWindowTest, LongRoundTripWithoutAQueueSetsNoLimit) {
  EXPECT_FALSE(window_.get_request_limit());
  run_load(50, 20ms);
  EXPECT_FALSE(window_.get_request_limit());
}

TEST_F(CongestionWindowTest, SchedulingDelaysOnLoopbackSetNoLimit) {
  run_load(8, 20us);
  for (int index = 0; index < 100; ++index) {
    run_load(8, 150us, 150us);
    run_load(8, 3ms, 30ms);
    ASSERT_FALSE(window_.get_request_limit());
  }
}

TEST_F(CongestionWindowTest, LowLoadSetsNoLimit) {
  run_load(1, 1ms);
  run_load(2, 10ms);
  EXPECT_FALSE(window_.get_request_limit());
}

TEST_F(CongestionWindowTest, LimitFollowsTheQueueingDelay) {
  run_load(8, 2ms);
  run_load(8, 2250us);
  EXPECT_EQ(window_.get_request_limit(), 4);
  run_load(8, 4ms);
  EXPECT_EQ(window_.get_request_limit(), 1);
  run_load(8, 2ms, 2ms);
  EXPECT_FALSE(window_.get_request_limit());
}

TEST_F(CongestionWindowTest, OnlyLowLoadRaisesTheBaseRoundTrip) {
  run_load(8, 1ms);
  run_load(8, 4ms, 100s);
  EXPECT_EQ(window_.get_request_limit(), 1);
  run_load(1, 4ms, 20s);
  run_load(8, 4ms);
  EXPECT_FALSE(window_.get_request_limit());
}

}  // namespace
}  // namespace poolfs::test
