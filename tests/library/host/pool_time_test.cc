// Timestamps of hosts whose clocks disagree.
#include <deque>

#include "support/library_fixture.h"
#include "support/manual_environment.h"
#include "support/skewed_environment.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

constexpr nanoseconds kYears73 = std::chrono::years(73);
// The clock word drops the low 8 bits of the time.
constexpr nanoseconds kResolution = 1us;
constexpr nanoseconds kMaintenanceInterval = 100ms;

// Each machine's clocks follow `true_clock_`, which only the test advances.
class PoolTimeTest : public testing::TestWithParam<Backend> {
 protected:
  struct Machine {
    Machine(Environment& base, nanoseconds skew) : environment(base, skew) {}

    SkewedEnvironment environment;
    std::optional<TestHost> host;
  };

  Machine& join_machine(nanoseconds skew) {
    Machine& machine = machines_.emplace_back(true_clock_, skew);
    machine.host =
        pool_.join_host({.has_maintenance_thread = false, .environment = &machine.environment});
    exchange_times();
    return machine;
  }

  // The second round stands for the polling with which a host's thread ends a lag.
  void exchange_times(const Machine* paused_machine = nullptr) {
    for (int round = 0; round < 2; ++round) {
      for (const Machine& machine : machines_) {
        if (machine.host && &machine != paused_machine) REQUIRE((*machine.host)->run_maintenance());
      }
    }
  }

  void run_for(nanoseconds duration, const Machine* paused_machine = nullptr) {
    for (int64_t round = 0; round < duration / kMaintenanceInterval; ++round) {
      true_clock_.advance_time(kMaintenanceInterval);
      exchange_times(paused_machine);
    }
  }

  // Creates a file in a directory that no other host changes.
  Timestamp take_timestamp(const Machine& machine) {
    true_clock_.advance_time(2 * kResolution);
    const std::string path =
        fmt::format("directory{}/file{}", (*machine.host)->get_host_index(), file_count_++);
    std::ignore = machine.host->make_directory(path.substr(0, path.find('/')));
    return REQUIRE(machine.host->make_node(path, S_IFREG | 0644)).modify_time;
  }

  void expect_rising_timestamp(const Machine& machine) {
    true_clock_.advance_time(100us);
    const Timestamp time = take_timestamp(machine);
    EXPECT_GT(time, std::exchange(latest_time_, time));
  }

  void expect_rising_timestamps() {
    for (int round = 0; round < 2; ++round) {
      for (const Machine& machine : machines_) {
        if (machine.host) expect_rising_timestamp(machine);
      }
    }
  }

  nanoseconds measure_error(const Machine& machine) {
    const Timestamp time = take_timestamp(machine);
    return abs(nanoseconds(time - true_clock_.get_wall_time()));
  }

  ManualEnvironment true_clock_;
  TestPool pool_{GetParam(), {.format = {.lease = 2s}}};
  std::deque<Machine> machines_;
  Timestamp latest_time_ = 0;
  int file_count_ = 0;
};
INSTANTIATE_FOR_BACKENDS(PoolTimeTest);

TEST_P(PoolTimeTest, TimestampsRiseAcrossSkewedHostsFromTheFirstOne) {
  join_machine(0s);
  for (const nanoseconds skew : std::array<nanoseconds, 4>{-3h, 3h, -5s, 5s}) {
    expect_rising_timestamps();
    expect_rising_timestamp(join_machine(skew));
    run_for(1s);
  }
  expect_rising_timestamps();
}

TEST_P(PoolTimeTest, MinorityDoesNotMoveThePoolTime) {
  const Machine& first = join_machine(0s);
  const Machine& future = join_machine(kYears73);
  // One against one is no majority, but the join has added the maximum age of the clock word.
  run_for(5s);
  EXPECT_LT(measure_error(future), 1s);
  join_machine(0s);
  run_for(60s);
  EXPECT_LT(measure_error(first), 100us);
  EXPECT_LT(measure_error(future), 100us);
}

TEST_P(PoolTimeTest, StepOfOneWallClockChangesNoTimestamp) {
  Machine& stepping = join_machine(0s);
  join_machine(0s);
  for (const nanoseconds step : std::array<nanoseconds, 3>{-3h, 6h, kYears73}) {
    stepping.environment.step_wall_clock(step);
    EXPECT_LE(measure_error(stepping), kResolution);
    run_for(1s);
    EXPECT_LE(measure_error(stepping), kResolution);
  }
}

TEST_P(PoolTimeTest, PoolTimeStepsForwardToTheMajority) {
  const Machine& first = join_machine(-3h);
  join_machine(0s);
  join_machine(0s);
  run_for(1s);
  EXPECT_LE(measure_error(first), kResolution);
}

TEST_P(PoolTimeTest, PoolTimeSlowsDownToTheMajorityAndKeepsRising) {
  const Machine& first = join_machine(2s);
  join_machine(0s);
  join_machine(0s);
  run_for(1s);
  for (int second = 0; second < 90; ++second) {
    expect_rising_timestamp(machines_[second % machines_.size()]);
    run_for(1s);
  }
  EXPECT_LT(measure_error(first), 100us);
}

TEST_P(PoolTimeTest, FirstHostOfAnIdlePoolContinuesItsTime) {
  for (const nanoseconds skew : std::array<nanoseconds, 4>{0s, -3h, -24h * 400, -kYears73}) {
    Machine& machine = join_machine(skew);
    expect_rising_timestamp(machine);
    run_for(1s);
    true_clock_.advance_time(90ms);
    expect_rising_timestamp(machine);
    machine.host.reset();
  }
  true_clock_.advance_time(24h * 7);
  EXPECT_LE(measure_error(join_machine(0s)), kResolution);
}

TEST_P(PoolTimeTest, PoolReturnsFromTheYear2100WhenMostHostsDisagree) {
  const Machine& future = join_machine(kYears73);
  REQUIRE(future.host->write_file("file", "content"));
  join_machine(0s);
  const Machine& last = join_machine(0s);
  run_for(1s);
  for (const Machine& machine : machines_) EXPECT_LE(measure_error(machine), kResolution);
  REQUIRE(last.host->write_file("file", "new content"));
  EXPECT_LE(REQUIRE(future.host->get_attributes("file")).change_time, true_clock_.get_wall_time());
}

TEST_P(PoolTimeTest, PoolReturnsFromTheYear2100WhenThatHostHasLeft) {
  join_machine(kYears73).host.reset();
  EXPECT_LE(measure_error(join_machine(0s)), kResolution);
}

TEST_P(PoolTimeTest, FirstTimestampAfterClocksStoodStillIsCurrent) {
  const Machine& running = join_machine(0s);
  Machine& paused = join_machine(0s);
  expect_rising_timestamps();
  run_for(10s, &paused);
  paused.environment.lose_time(10s);
  EXPECT_LE(measure_error(paused), 3 * kResolution);
  EXPECT_LE(measure_error(running), kResolution);
}

// A remote host commits each of these changes with its first batch.
TEST_P(PoolTimeTest, ChangeOfAnOpenFileAfterClocksStoodStillIsCurrent) {
  const Machine& running = join_machine(0s);
  Machine& paused = join_machine(0s);
  REQUIRE(paused.host->write_file("source", "content"));
  File file = REQUIRE(paused.host->open("source", O_RDWR));
  const std::vector<std::function<void()>> changes = {
      [&] { REQUIRE(write_string(file, 0, "new content")); },
      [&] { REQUIRE(append_string(file, "more")); },
      [&] { REQUIRE(file.allocate({}, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 1)); },
      [&] { REQUIRE(file.set_attributes({}, {.size = 3})); },
      [&] { REQUIRE(file.set_attributes({}, {.modify_time = kTimeNow})); }};
  for (size_t index = 0; index < changes.size(); ++index) {
    changes[index]();
    run_for(500ms, &paused);
    const Timestamp target_time = take_timestamp(running);
    run_for(500ms, &paused);
    paused.environment.lose_time(1s);
    changes[index]();
    const Attributes source = REQUIRE(running.host->get_attributes("source"));
    EXPECT_GT(source.modify_time, target_time) << "change " << index;
    EXPECT_GE(source.change_time, source.modify_time) << "change " << index;
    run_for(500ms);
  }
}

TEST_P(PoolTimeTest, HostStampsAfterEveryChangeTimeThatItHasSeen) {
  const Machine& leading = join_machine(0s);
  Machine& lagging = join_machine(0s);
  REQUIRE(leading.host->make_directory("shared"));
  const std::vector<std::function<Timestamp()>> changes = {
      [&] {
        REQUIRE(lagging.host->get_attributes("shared/target"));
        return take_timestamp(lagging);
      },
      [&] {
        return REQUIRE(lagging.host->set_attributes("shared/target", {.size = 1})).modify_time;
      },
      [&] {
        REQUIRE(lagging.host->get_attributes("shared"));
        REQUIRE(lagging.host->unlink("shared/target"));
        return REQUIRE(leading.host->get_attributes("shared")).modify_time;
      }};
  for (size_t index = 0; index < changes.size(); ++index) {
    true_clock_.advance_time(200ms);
    lagging.environment.lose_time(100ms);
    std::ignore = leading.host->unlink("shared/target");
    const Timestamp time = REQUIRE(leading.host->make_node("shared/target", 0644)).change_time;
    EXPECT_GT(changes[index](), time) << "change " << index;
  }
}

// With threads and the real clocks, a joining host takes its time from the next tick.
TEST_P(PoolTimeTest, HostWithThreadsJoinsAtThePoolTime) {
  const TestPool pool(GetParam(), {});
  const TestHost first = pool.join_host({});
  for (const nanoseconds skew : std::array<nanoseconds, 2>{-3h, kYears73}) {
    SkewedEnvironment environment(get_system_environment(), skew);
    const Timestamp before = REQUIRE(first.make_node("first", 0644)).change_time;
    const TestHost skewed = pool.join_host({.environment = &environment});
    const Timestamp time = REQUIRE(skewed.make_node("skewed", 0644)).change_time;
    EXPECT_GT(time, before);
    EXPECT_LT(time, before + nanoseconds(1h).count());
    REQUIRE(first.clear_directory(""));
  }
}

}  // namespace
}  // namespace poolfs::test
