// Many remote hosts, which join, idle and vanish. No host has evidence of another's death.
#include "host/monitor.h"
#include "remote/file_system_fixture.h"
#include "support/manual_environment.h"
#include "support/skewed_environment.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

constexpr std::chrono::seconds kLease{120};

class HostFarmTest : public FileSystemFixture {
 protected:
  struct Traffic {
    uint64_t batch_count = 0;
    uint64_t byte_count = 0;
  };

  void create_farm(uint32_t max_hosts) {
    create_pool({.size = (uint64_t{32} << 20) + max_hosts * (uint64_t{256} << 10),
                 .max_hosts = max_hosts,
                 .lease = kLease});
    environment_.hide_liveness();
    environment_.set_sleep_hook([this] {
      environment_.advance_time(100ms);
      if (!std::exchange(is_in_sleep_hook_, true)) {
        run_maintenance();
        is_in_sleep_hook_ = false;
      }
    });
  }

  void TearDown() override {
    environment_.set_sleep_hook({});
    running_hosts_.clear();
    stopped_hosts_.clear();
    FileSystemFixture::TearDown();
  }

  Result<TestHost> try_join(Environment& environment) {
    return TestHost(
        TRY(FileSystem::join(TRY(open_pool(server_->get_url())),
                             {.has_maintenance_thread = false, .environment = &environment})));
  }

  void add_hosts(size_t count) {
    while (count-- > 0) running_hosts_.push_back(REQUIRE(try_join(environment_)));
  }

  // The `count` oldest hosts send no further request.
  void stop_hosts(size_t count) {
    stopped_hosts_.insert(stopped_hosts_.end(), running_hosts_.begin(),
                          running_hosts_.begin() + static_cast<ptrdiff_t>(count));
    running_hosts_.erase(running_hosts_.begin(),
                         running_hosts_.begin() + static_cast<ptrdiff_t>(count));
  }

  void resume_hosts() {
    running_hosts_.insert(running_hosts_.end(), stopped_hosts_.begin(), stopped_hosts_.end());
    stopped_hosts_.clear();
  }

  void run_maintenance() {
    for (const TestHost& host : running_hosts_) REQUIRE(host->run_maintenance());
  }

  void run_for(nanoseconds duration, nanoseconds interval = 1s) {
    for (int64_t round = 0; round < duration / interval; ++round) {
      environment_.advance_time(interval);
      run_maintenance();
    }
  }

  nanoseconds measure_lag() {
    return abs(nanoseconds(environment_.get_wall_time() - running_hosts_.front()->get_time()));
  }

  int64_t count_records(HostState state) {
    return std::ranges::count(REQUIRE(read_pool_status(memory_)).hosts, state, &HostStatus::state);
  }

  Traffic measure_traffic(const std::function<void()>& operation) {
    const ServerStatistics& statistics = server_->get_statistics();
    const auto count_bytes = [&] { return statistics.sent_bytes + statistics.received_bytes; };
    const uint64_t initial_byte_count = count_bytes();
    const uint64_t batch_count = count_round_trips(operation);
    return {batch_count, count_bytes() - initial_byte_count};
  }

  ManualEnvironment environment_;
  std::deque<SkewedEnvironment> skewed_environments_;
  std::vector<TestHost> running_hosts_;
  std::vector<TestHost> stopped_hosts_;
  bool is_in_sleep_hook_ = false;
};

TEST_F(HostFarmTest, ShortLivedHostsExpireVanishedOnesAndReuseTheirRecords) {
  create_farm(16);
  add_hosts(1);
  for (int round = 0; round < 40; ++round) {
    add_hosts(1);
    stop_hosts(1);
    run_for(kLease / 8, 5s);
    ASSERT_LE(count_records(HostState::kLive), 10) << "round " << round;
  }
  EXPECT_EQ(running_hosts_.front()->get_counter(Counter::kRecoveredHosts), 1);
}

TEST_F(HostFarmTest, JoinFencesHostThatNobodyHasWatched) {
  create_farm(4);
  add_hosts(4);
  run_for(2s);
  stop_hosts(4);
  environment_.advance_time(kLease + 1s);
  add_hosts(1);
  EXPECT_EQ(count_records(HostState::kLive), 1);
  EXPECT_EQ(count_records(HostState::kExpired), 3);
}

TEST_F(HostFarmTest, JoinFencesHostThatVanishedBeforeAnIdlePeriod) {
  create_farm(4);
  add_hosts(3);
  run_for(2s);
  stop_hosts(3);
  environment_.advance_time(kLease + 1s);
  add_hosts(2);
  EXPECT_EQ(count_records(HostState::kLive), 2);
}

TEST_F(HostFarmTest, JoinFencesNoHostThatIsPausedWithinTheLease) {
  create_farm(4);
  add_hosts(4);
  stop_hosts(2);
  run_for(kLease / 2);
  EXPECT_ERRNO(try_join(environment_), EUSERS);
  EXPECT_ERRNO(try_join(skewed_environments_.emplace_back(environment_, 3h)), EUSERS);
  EXPECT_EQ(count_records(HostState::kLive), 4);
}

TEST_F(HostFarmTest, JoinAtTheEndOfAnOutageFencesNoHostThatReconnects) {
  create_farm(4);
  add_hosts(4);
  run_for(2s);
  environment_.advance_time(20 * kLease);
  const nanoseconds reconnection_time = environment_.get_monotonic_time() + 7s;
  environment_.set_sleep_hook([&] {
    environment_.advance_time(100ms);
    if (environment_.get_monotonic_time() >= reconnection_time) run_maintenance();
  });
  EXPECT_ERRNO(try_join(environment_), EUSERS);
  EXPECT_EQ(count_records(HostState::kLive), 4);
}

TEST_F(HostFarmTest, OutageDoesNotCountTowardsTheAgeOfAHeartbeat) {
  create_farm(4);
  add_hosts(4);
  run_for(2s);
  stop_hosts(2);
  environment_.advance_time(20 * kLease);
  run_for(kLease / 2);
  EXPECT_ERRNO(try_join(environment_), EUSERS);
  EXPECT_EQ(count_records(HostState::kLive), 4);
  run_for(kLease / 2);
  EXPECT_EQ(count_records(HostState::kExpired), 2);
  resume_hosts();
  run_for(5s);
  EXPECT_EQ(count_records(HostState::kLive), 4);
}

TEST_F(HostFarmTest, HundredAdjacentHostsAreExpiredAfterOneLeaseAndRecoveredAfterTen) {
  create_farm(128);
  add_hosts(108);
  run_for(2s);
  stop_hosts(100);
  run_for(kLease - 10s, 10s);
  EXPECT_EQ(count_records(HostState::kExpired), 0);
  run_for(20s, 10s);
  EXPECT_EQ(count_records(HostState::kExpired), 100);
  run_for(9 * kLease - 20s, 20s);
  EXPECT_EQ(count_records(HostState::kExpired), 100);
  run_for(40s, 20s);
  EXPECT_EQ(REQUIRE(read_pool_status(memory_)).hosts.size(), 8);
  EXPECT_EQ(count_records(HostState::kLive), 8);
}

TEST_F(HostFarmTest, IdleTrafficOfAHostDoesNotGrowWithTheHostCount) {
  constexpr int kRoundCount = 20;
  create_farm(128);
  const auto measure_host = [&] {
    run_for(3s);
    const Traffic total = measure_traffic([&] { run_for(kRoundCount * 1s); });
    return Traffic{total.batch_count / running_hosts_.size(),
                   total.byte_count / running_hosts_.size()};
  };
  add_hosts(8);
  const Traffic small_farm = measure_host();
  add_hosts(112);
  const Traffic large_farm = measure_host();
  // The tick, the watch, the sweep and the retention request.
  EXPECT_LE(large_farm.batch_count, 4 * kRoundCount);
  EXPECT_LT(large_farm.byte_count, small_farm.byte_count);
  EXPECT_LT(large_farm.byte_count, kRoundCount * 128 * (sizeof(HostWords) + kWordSize) / 2);
}

TEST_F(HostFarmTest, JoinLoadsTheHostTableOnce) {
  const auto measure_join = [&](uint32_t max_hosts) {
    running_hosts_.clear();
    std::filesystem::remove(directory_.get_path() / "pool");
    create_farm(max_hosts);
    add_hosts(1);
    return measure_traffic([&] { add_hosts(1); });
  };
  const Traffic small_table = measure_join(512);
  const Traffic large_table = measure_join(1024);
  EXPECT_EQ(large_table.batch_count, small_table.batch_count);
  EXPECT_LE(large_table.byte_count, small_table.byte_count + 512 * sizeof(HostWords) + 1024);
}

TEST_F(HostFarmTest, PoolTimeCatchesUpWhileMostHostsHaveVanished) {
  create_farm(32);
  add_hosts(3);
  run_for(2s);
  stop_hosts(3);
  environment_.advance_time(1h);
  SkewedEnvironment& environment = skewed_environments_.emplace_back(environment_, 0s);
  const auto add_host = [&] { running_hosts_.push_back(REQUIRE(try_join(environment))); };
  add_host();
  for (int round = 0; round < 4; ++round) {
    add_host();
    run_for(kLease / 4);
    stop_hosts(1);
  }
  run_for(5s);
  EXPECT_LT(measure_lag(), 5ms);

  // The vanished hosts' votes for the previous step do not count for another one.
  environment.step_wall_clock(5s);
  run_for(10s);
  EXPECT_LT(measure_lag(), 5ms);
}

TEST_F(HostFarmTest, IdlePeriodsBetweenVanishedHostsDoNotAccumulate) {
  create_farm(32);
  for (int round = 0; round < 30; ++round) {
    stop_hosts(running_hosts_.size());
    environment_.advance_time(1h);
    add_hosts(1);
    run_for(kLease / 4);
    // A host expires within two leases, which are 8 rounds.
    ASSERT_LT(measure_lag(), 10h) << "round " << round;
    ASSERT_LE(count_records(HostState::kLive), 10) << "round " << round;
  }
}

// Most hosts watch only three records, which for many of them all have the minority's clock.
TEST_F(HostFarmTest, PoolTimeFollowsTheMajorityOfAllHosts) {
  create_farm(32);
  const auto add_skewed_hosts = [&](size_t count, nanoseconds skew) {
    while (count-- > 0)
      running_hosts_.push_back(
          REQUIRE(try_join(skewed_environments_.emplace_back(environment_, skew))));
  };
  const auto expect_skew = [&](nanoseconds skew) {
    for (const TestHost& host : running_hosts_)
      EXPECT_LT(abs(nanoseconds(host->get_time() - environment_.get_wall_time()) - skew), 5ms);
  };
  // The second run stands for the polling with which a host's thread ends a lag.
  const auto run_ticks = [&](int count) {
    while (count-- > 0) {
      run_for(kTickInterval, kTickInterval);
      run_maintenance();
    }
  };
  add_hosts(6);
  // Each of these adds the maximum age of the clock word to the pool time.
  add_skewed_hosts(5, 3h);
  run_ticks(240);
  expect_skew(0s);
  add_skewed_hosts(2, 3h);
  run_ticks(240);
  expect_skew(3h);
}

}  // namespace
}  // namespace poolfs::test
