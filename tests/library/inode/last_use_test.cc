// The access time and the last-use time. `first_` uses the file, and `second_` observes it.
#include "library/manual_clock_fixture.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

constexpr Timestamp kYear2100 = 4'102'444'800 * kNanosecondsPerSecond;
const AttributeUpdate kTouch = {.access_time = kTimeNow, .modify_time = kTimeNow};

class LastUseTest : public ManualClockTest {
 protected:
  void SetUp() override {
    ManualClockTest::SetUp();
    advance_clock();
    REQUIRE(first_.write_file("file", "content"));
  }

  Timestamp advance_clock(std::chrono::nanoseconds duration = 2s) {
    environment_.advance_time(duration);
    return environment_.get_wall_time();
  }
  Attributes get_attributes(std::string_view path = "file") {
    return REQUIRE(second_.get_attributes(path));
  }
  UnlinkCondition read_condition() {
    const Attributes file = get_attributes();
    return {file.inode,       file.access_time,   file.modify_time,
            file.change_time, file.serial_number, file.last_use_time};
  }
  uint64_t count_events(Counter counter, const std::function<void()>& action) {
    const uint64_t count = first_->get_counter(counter);
    action();
    return first_->get_counter(counter) - count;
  }
};
INSTANTIATE_FOR_BACKENDS(LastUseTest);

TEST_P(LastUseTest, ReadUpdatesAccessTimeAfterChangeOrOneDay) {
  const std::vector<std::pair<std::function<void()>, bool>> steps = {
      {[] {}, true},
      {[] {}, false},
      {[&] { REQUIRE(second_.write_file("file", "new")); }, true},
      {[&] { REQUIRE(second_.set_attributes("file", {.mode = 0600})); }, true},
      {[&] { advance_clock(23h); }, false},
      {[&] { advance_clock(1h); }, true},
      {[&] { REQUIRE(second_.set_attributes("file", {.access_time = 7})); }, true},
      {[&] { REQUIRE(second_.set_attributes("file", {.access_time = kYear2100})); }, false}};
  for (size_t index = 0; index < steps.size(); ++index) {
    advance_clock();
    steps[index].first();
    const Attributes before = get_attributes();
    const Timestamp now = advance_clock();
    REQUIRE(first_.read_file("file"));
    const Attributes after = get_attributes();
    EXPECT_EQ(after.access_time, steps[index].second ? now : before.access_time) << index;
    EXPECT_EQ(after.change_time, before.change_time) << index;
    EXPECT_EQ(after.last_use_time, now) << index;
  }
}

TEST_P(LastUseTest, ReadOfOpenFileShowsAtOnceOnItsHostAndSoonOnOthers) {
  File file = REQUIRE(first_.open("file", O_RDONLY));
  const Timestamp read_time = advance_clock();
  REQUIRE(read_to_end(file));
  advance_clock(10ms);
  REQUIRE(read_to_end(file));
  EXPECT_EQ(REQUIRE(first_.get_attributes("file")).access_time, read_time);
  run_maintenance_for(1s, {first_});
  EXPECT_EQ(get_attributes().access_time, read_time);
}

TEST_P(LastUseTest, AccessTimeThatIsRestoredAfterReadStays) {
  const Timestamp old_time = get_attributes().access_time;
  advance_clock();
  {
    File file = REQUIRE(first_.open("file", O_RDONLY));
    REQUIRE(read_to_end(file));
    REQUIRE(second_.set_attributes("file", {.access_time = old_time}));
  }
  EXPECT_EQ(get_attributes().access_time, old_time);
}

TEST_P(LastUseTest, ReadlinkUpdatesAccessTime) {
  REQUIRE(first_.make_symlink("symlink", "file"));
  const Timestamp now = advance_clock();
  REQUIRE(first_.read_symlink("symlink"));
  run_maintenance_for(1s, {first_});
  EXPECT_EQ(get_attributes("symlink").access_time, now);
  EXPECT_EQ(get_attributes("symlink").last_use_time, now);
}

TEST_P(LastUseTest, OnlyUsesSetLastUseAndAlwaysToPoolTime) {
  const TestHost other_user = first_.switch_user(1000, 1000);
  const TestHost read_only = pool_->join_host(
      {.is_read_only = true, .has_maintenance_thread = false, .environment = &environment_});
  const std::vector<std::pair<std::function<void()>, bool>> steps = {
      {[&] { REQUIRE(first_.write_file("file", "new")); }, true},
      {[&] { REQUIRE(first_.set_attributes("file", {.size = 1})); }, true},
      {[&] { REQUIRE(first_.set_attributes("file", kTouch)); }, true},
      {[&] { REQUIRE(first_.set_attributes("file", {.modify_time = kYear2100})); }, true},
      {[&] { REQUIRE(first_.set_attributes("file", {.access_time = 7})); }, true},
      {[&] { REQUIRE(other_user.open("file", O_RDONLY)); }, true},
      {[&] { REQUIRE(read_only.read_file("file")); }, true},
      {[&] {
         REQUIRE(first_.rename("file", "moved").and_then([&] {
           return first_.rename("moved", "file");
         }));
       },
       true},
      {[&] { REQUIRE(first_.set_attributes("file", {.mode = 0600})); }, false},
      {[&] { EXPECT_ERRNO(other_user.open("file", O_RDONLY), EACCES); }, false},
      {[&] { REQUIRE(first_.link("file", "link")); }, false},
      {[&] { REQUIRE(first_.get_attributes("file")); }, false},
      {[&] { REQUIRE(first_.open("file", O_PATH)); }, false}};
  Timestamp expected_time = environment_.get_wall_time();
  EXPECT_EQ(get_attributes().last_use_time, expected_time);
  for (size_t index = 0; index < steps.size(); ++index) {
    const Timestamp now = advance_clock();
    steps[index].first();
    if (steps[index].second) expected_time = now;
    EXPECT_EQ(get_attributes().last_use_time, expected_time) << index;
  }
}

TEST_P(LastUseTest, ReadWithNoAtimeCommitsNothing) {
  advance_clock();
  EXPECT_EQ(count_events(Counter::kCommits,
                         [&] {
                           File file = REQUIRE(first_.open("file", O_RDONLY | O_NOATIME));
                           REQUIRE(read_to_end(file));
                         }),
            0);
}

TEST_P(LastUseTest, HotFileIsStampedOncePerSecond) {
  REQUIRE(second_.set_attributes("file", {.modify_time = kYear2100}));
  advance_clock();
  EXPECT_EQ(count_events(Counter::kCommits,
                         [&] {
                           for (int index = 0; index < 300; ++index) {
                             REQUIRE(first_.read_file("file"));
                             advance_clock(10ms);
                           }
                         }),
            3);
}

TEST_P(LastUseTest, FetchThatTouchesGainsNoCommitAndNoBatch) {
  const auto fetch_file = [&](int flags, bool touches_first) {
    if (touches_first) REQUIRE(first_.set_attributes("file", kTouch));
    File file = REQUIRE(first_.open("file", flags));
    REQUIRE(read_to_end(file));
    if (!touches_first) REQUIRE(first_.set_attributes("file", kTouch));
  };
  for (const bool touches_first : {false, true}) {
    for (const Counter counter : {Counter::kCommits, Counter::kBatches}) {
      const auto count_fetch = [&](int flags) {
        advance_clock();
        return count_events(counter, [&] { fetch_file(flags, touches_first); });
      };
      const uint64_t expected_count = count_fetch(O_RDONLY | O_NOATIME);
      EXPECT_EQ(count_fetch(O_RDONLY), expected_count) << get_counter_name(counter);
    }
  }
}

TEST_P(LastUseTest, ConditionalUnlinkLosesAgainstOpenOnOtherHost) {
  const UnlinkCondition condition = read_condition();
  advance_clock();
  std::optional<File> file = REQUIRE(first_.open("file", O_RDONLY));
  EXPECT_ERRNO(second_->unlink({}, kRootInode, "file", condition), EBUSY);
  file.reset();
  EXPECT_ERRNO(second_->unlink({}, kRootInode, "file", condition), ECANCELED);
  EXPECT_OK(second_->unlink({}, kRootInode, "file", read_condition()));
}

TEST_P(LastUseTest, ReadOnFullPoolIsRecorded) {
  const std::string content(kMaxAtomicWriteSize, 'x');
  File filler = REQUIRE(first_.open("filler", O_CREAT | O_WRONLY));
  for (const size_t size : {content.size(), size_t{kBlockSize}}) {
    while (append_string(filler, std::string_view(content).substr(0, size))) {
    }
  }
  const Timestamp now = advance_clock();
  EXPECT_EQ(REQUIRE(first_.read_file("file")), "content");
  EXPECT_EQ(get_attributes().access_time, now);
}

}  // namespace
}  // namespace poolfs::test
