#include "library/manual_clock_fixture.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;
using Times = std::array<Timestamp, 3>;  // Access, modification and change time.

class TimesTest : public ManualClockTest {
 protected:
  void SetUp() override {
    ManualClockTest::SetUp();
    start_ = advance_clock();
    REQUIRE(first_.make_directory("directory"));
    REQUIRE(first_.write_file("directory/file", "content"));
  }

  Timestamp advance_clock(std::chrono::nanoseconds duration = 1s + 1ns) {
    environment_.advance_time(duration);
    return environment_.get_wall_time();
  }
  Times get_times(std::string_view path) {
    const Attributes attributes = REQUIRE(second_.get_attributes(path));
    return {attributes.access_time, attributes.modify_time, attributes.change_time};
  }

  Timestamp start_ = 0;
};
INSTANTIATE_FOR_BACKENDS(TimesTest);

TEST_P(TimesTest, ReadsChangeOnlyAccessTimeOfFile) {
  const Timestamp now = advance_clock();
  ASSERT_OK(first_.read_file("directory/file"));
  ASSERT_OK(first_.list_names("directory"));
  EXPECT_EQ(get_times("directory/file"), (Times{now, start_, start_}));
  EXPECT_EQ(get_times("directory"), (Times{start_, start_, start_}));
}

TEST_P(TimesTest, ContentChangesSetModifyAndChangeTime) {
  File file = REQUIRE(first_.open("directory/file", O_WRONLY));
  const std::vector<std::function<void()>> changes = {
      [&] { REQUIRE(write_string(file, 0, "x")); },
      [&] { REQUIRE(append_string(file, "x")); },
      [&] { REQUIRE(file.allocate({}, 0, 0, 100)); },
      [&] { REQUIRE(second_.set_attributes("directory/file", {.size = 1})); },
      [&] { REQUIRE(second_.open("directory/file", O_WRONLY | O_TRUNC)); },
      [&] { REQUIRE(second_.open("directory/file", O_WRONLY | O_TRUNC)); },  // Already empty.
  };
  for (size_t index = 0; index < changes.size(); ++index) {
    const Timestamp now = advance_clock();
    changes[index]();
    EXPECT_EQ(get_times("directory/file"), (Times{start_, now, now})) << "change " << index;
  }
  EXPECT_EQ(get_times("directory"), (Times{start_, start_, start_}));
}

TEST_P(TimesTest, MetadataChangesSetOnlyChangeTime) {
  const std::vector<std::function<void()>> changes = {
      [&] { REQUIRE(first_.set_attributes("directory/file", {.mode = 0600})); },
      [&] { REQUIRE(first_.set_attributes("directory/file", {.uid = 5})); },
      [&] { REQUIRE(first_.link("directory/file", "link")); },
      [&] { REQUIRE(first_.unlink("link")); },
  };
  for (size_t index = 0; index < changes.size(); ++index) {
    const Timestamp now = advance_clock();
    changes[index]();
    EXPECT_EQ(get_times("directory/file"), (Times{start_, start_, now})) << "change " << index;
  }
  const Timestamp now = advance_clock();
  ASSERT_OK(first_.set_attributes("directory", {.mode = 0700}));
  EXPECT_EQ(get_times("directory"), (Times{start_, start_, now}));
}

TEST_P(TimesTest, EntryChangesSetTimesOfDirectory) {
  const std::vector<std::function<void()>> changes = {
      [&] { REQUIRE(second_.make_directory("directory/a")); },
      [&] { REQUIRE(first_.rename("directory/a", "directory/b")); },
      [&] { REQUIRE(second_.rename("directory/b", "b")); },
      [&] { REQUIRE(first_.rename("b", "directory/b")); },
      [&] { REQUIRE(second_.remove_directory("directory/b")); },
      [&] { REQUIRE(first_.link("directory/file", "directory/link")); },
      [&] { REQUIRE(first_.unlink("directory/link")); },
  };
  for (size_t index = 0; index < changes.size(); ++index) {
    const Timestamp now = advance_clock();
    changes[index]();
    EXPECT_EQ(get_times("directory"), (Times{start_, now, now})) << "change " << index;
  }
}

TEST_P(TimesTest, EachTimeIsSetIndependently) {
  for (const char* path : {"directory/file", "directory"}) {
    Timestamp now = advance_clock();
    ASSERT_OK(first_.set_attributes(path, {.access_time = -123'456'789'012}));
    EXPECT_EQ(get_times(path), (Times{-123'456'789'012, start_, now}));
    now = advance_clock();
    EXPECT_EQ(REQUIRE(first_.set_attributes(path, {.modify_time = 7})).modify_time, 7);
    EXPECT_EQ(get_times(path), (Times{-123'456'789'012, 7, now}));
    now = advance_clock();
    ASSERT_OK(first_.set_attributes(path, {.access_time = kTimeNow, .modify_time = kTimeNow}));
    EXPECT_EQ(get_times(path), (Times{now, now, now}));
  }
}

TEST_P(TimesTest, ExplicitDirectoryTimeHoldsUntilNextEntryChange) {
  for (const Timestamp explicit_time : {Timestamp{7}, start_ * 2}) {
    ASSERT_OK(second_.write_file("directory/other", ""));
    ASSERT_OK(first_.set_attributes("directory", {.modify_time = explicit_time}));
    ASSERT_OK(first_.set_attributes("directory", {.mode = 0700}));
    EXPECT_EQ(get_times("directory")[1], explicit_time);
    const Timestamp now = advance_clock();
    ASSERT_OK(second_.unlink("directory/other"));
    EXPECT_EQ(get_times("directory")[1], now);
  }
}

TEST_P(TimesTest, TruncateWithExplicitTimeKeepsThatTime) {
  ASSERT_OK(first_.set_attributes("directory/file", {.size = 1, .modify_time = 7}));
  EXPECT_EQ(get_times("directory/file")[1], 7);
}

}  // namespace
}  // namespace poolfs::test
