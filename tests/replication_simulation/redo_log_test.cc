#include <gtest/gtest.h>

#include <future>

#include "common/bits.h"
#include "pool/integrity/batch_history.h"
#include "replication_simulation/simulator/durable_storage.h"
#include "simulation/test_scale.h"

namespace poolfs::replication_simulation {
namespace {

constexpr uint64_t kSeedCount = 300;
constexpr int kStopCount = 20;
constexpr uint64_t kContentOffset = 4096;
constexpr uint64_t kContentSize = 8 * 4096;

// One log without a replica, whose content after each change is known.
class LogModel {
 public:
  explicit LogModel(uint64_t seed) : network_(seed, {}) { storage_.replace_image(words_); }

  Result<void> run_until_stop() {
    RedoLog& log = *TRY(storage_.start_log(memory_));
    if (std::ranges::count(allowed_contents_, copy_content()) == 0)
      return make_error(EIO, "the recovered content is torn, or lacks a durable change");
    allowed_contents_ = {copy_content()};
    std::deque<uint64_t> positions;  // Of the changes after the first allowed content.
    const Waker waker = [] {};
    for (uint64_t count = random_.generate_below(60); count != 0; --count) {
      run_events(random_.choose_value<Duration>({1us, 1ms, 5ms}));
      for (; !positions.empty() && TRY(log.is_durable(positions.front(), waker));
           positions.pop_front()) {
        allowed_contents_.pop_front();
      }
      log.remove_waker(waker);
      change_content(log);
      allowed_contents_.push_back(copy_content());
      positions.push_back(log.get_appended_position());
    }
    storage_.stop_log();
    return network_.get_check_result();
  }

 private:
  std::vector<std::byte> copy_content() const {
    const auto bytes = memory_.get_bytes({PoolOffset{kContentOffset}, kContentSize});
    return {bytes.begin(), bytes.end()};
  }

  void change_content(RedoLog& log) {
    std::array<Region, 2> regions;
    for (Region& region : regions) {
      region.size = random_.choose_value<uint64_t>({8, 16, 16, 600, 6000});
      const uint64_t offset = random_.generate_below(kContentSize - region.size);
      region.offset = PoolOffset{kContentOffset + offset - offset % sizeof(Word)};
    }
    const LoggedChange change(&log, regions);
    for (const Region& region : regions)
      std::ranges::fill(memory_.get_bytes(region), static_cast<std::byte>(random_.generate()));
  }

  void run_events(Duration limit) {
    const auto is_done = std::make_shared<bool>(false);
    network_.start_timer(node_, is_done, network_.choose_duration(limit), [&] { *is_done = true; });
    while (!*is_done) network_.run_event();
  }

  Network network_;
  Random& random_ = network_.get_random();
  const Node node_{"server"};
  std::vector<Word> words_ = std::vector<Word>((kContentOffset + kContentSize) / sizeof(Word) + 1);
  const PoolMemory memory_{std::as_writable_bytes(std::span(words_)), false};
  DurableStorage storage_{network_, node_, 0};
  std::deque<std::vector<std::byte>> allowed_contents_{copy_content()};
};

TEST(RedoLogTest, RecoveryYieldsAPrefixWithEveryDurableChange) {
  for (uint64_t seed = 0; seed < kSeedCount; seed += simulation::kSamplingPeriod) {
    LogModel model(seed);
    for (int index = 0; index < kStopCount; ++index) {
      const Result<void> result = model.run_until_stop();
      ASSERT_TRUE(result) << "seed " << seed << ": " << describe_error(result.error());
    }
  }
}

// Only a defect lets a call that must wait return within this time.
constexpr std::chrono::milliseconds kObservationDuration{50};

class RedoLogThreadTest : public testing::Test {
 protected:
  static constexpr Region kRegion{PoolOffset{2 * kLogBlockSize}, 64};
  static constexpr Region kOtherRegion{PoolOffset{5 * kLogBlockSize}, 64};

  RedoLog& start_log() {
    storage_.replace_image(words_);
    return *storage_.start_log(memory_).value();
  }
  void fill_region(Region region, uint8_t value) {
    const LoggedChange change(&log_, region);
    std::ranges::fill(memory_.get_bytes(region), std::byte{value});
  }
  std::future<ReplyCondition> start_reply(Region region) {
    return std::async(std::launch::async, [this, region] {
      std::vector<std::byte> output(region.size);
      return log_.find_reply_condition(std::array{PoolOperation::make_read(region.offset, output)});
    });
  }

  Network network_{0, {}};
  const Node node_{"server"};
  std::vector<Word> words_ = std::vector<Word>((kContentOffset + kContentSize) / sizeof(Word) + 1);
  const PoolMemory memory_{std::as_writable_bytes(std::span(words_)), false};
  DurableStorage storage_{network_, node_, 0};
  RedoLog& log_ = start_log();
};

TEST_F(RedoLogThreadTest, ReplyWaitsOnlyForAChangeOfItsBytes) {
  std::future<ReplyCondition> overlapping_reply;
  {
    const LoggedChange change(&log_, kRegion);
    fill_region(kRegion, 1);
    EXPECT_EQ(start_reply(kOtherRegion).get().log_position, 0);
    overlapping_reply = start_reply(kRegion);
    EXPECT_EQ(overlapping_reply.wait_for(kObservationDuration), std::future_status::timeout);
  }
  EXPECT_EQ(overlapping_reply.get().log_position, log_.get_appended_position());
}

TEST_F(RedoLogThreadTest, ReplyThatIsNotHeldNamesADurablePosition) {
  constexpr uint64_t kPosition = 7;
  {
    const LoggedChange change(&log_, Region{kBatchHistoryOffset, sizeof(Word)});
    words_[to_integer(kBatchHistoryOffset) / sizeof(Word)] = {.value = kPosition, .tag = 1};
  }
  const ReplyCondition condition = start_reply(kOtherRegion).get();
  EXPECT_EQ(condition.log_position, 0);
  EXPECT_EQ(condition.history_position, 0);
  ASSERT_TRUE(log_.flush_changes());
  EXPECT_EQ(start_reply(kOtherRegion).get().history_position, kPosition);
}

TEST_F(RedoLogThreadTest, ChangeWaitsOnlyForAReleaseOfItsPages) {
  std::future<void> overlapping_change;
  storage_.set_release_handler([&] {
    std::async(std::launch::async, [this] { fill_region(kOtherRegion, 2); }).get();
    overlapping_change = std::async(std::launch::async, [this] { fill_region(kRegion, 2); });
    EXPECT_EQ(overlapping_change.wait_for(kObservationDuration), std::future_status::timeout);
  });
  while (!overlapping_change.valid()) {
    if (log_.continue_checkpoint().value()) continue;
    fill_region(kRegion, 1);
    ASSERT_TRUE(log_.flush_changes());
  }
  overlapping_change.get();
  EXPECT_EQ(memory_.get_bytes(kRegion).front(), std::byte{2});
  EXPECT_EQ(memory_.get_bytes(kOtherRegion).front(), std::byte{2});
}

}  // namespace
}  // namespace poolfs::replication_simulation
