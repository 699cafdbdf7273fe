#include "fs/images/eviction_pacer.h"

#include <gtest/gtest.h>

#include "support/manual_environment.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

class EvictionPacerTest : public testing::Test {
 protected:
  // Returns the highest count of used blocks.
  uint64_t write_blocks(uint64_t block_count, uint64_t evicted_count_per_sleep) {
    environment_.set_sleep_hook([&] {
      ++sleep_count_;
      usage_.used -= evicted_count_per_sleep;
    });
    uint64_t highest_count = 0;
    for (uint64_t count = 0; count < block_count; count += 10) {
      REQUIRE(pacer_.wait_before_write(10 * kBlockSize));
      highest_count = std::max(highest_count, usage_.used += 10);
    }
    return highest_count;
  }

  ManualEnvironment environment_;
  Usage usage_{.capacity = 10'000, .used = 8000};
  EvictionPacer pacer_{environment_, [this] { return usage_; }};
  int sleep_count_ = 0;
};

TEST_F(EvictionPacerTest, DoesNotPauseBelowTheThreshold) {
  write_blocks(1200, 0);
  EXPECT_EQ(sleep_count_, 0);
}

TEST_F(EvictionPacerTest, FollowsSlowEviction) { EXPECT_LE(write_blocks(5000, 1), 9250); }

TEST_F(EvictionPacerTest, PausesOnceWithoutEvictionAndAgainWhenThatResumes) {
  EXPECT_EQ(write_blocks(1800, 0), 9800);
  EXPECT_EQ(sleep_count_, 30);
  usage_.used = 9000;
  EXPECT_LE(write_blocks(1000, 5), 9250);
}

}  // namespace
}  // namespace poolfs::test
