// Stops a host at every pool access of a wait for a lock. No maintenance runs, so it never expires.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "fs/lock/lock_order.h"
#include "simulation/scenario.h"
#include "simulation/test_scale.h"

namespace poolfs::simulation {
namespace {

constexpr FileLock kExclusiveLock{.type = LockType::kExclusive};

// Releases the lock, and takes it again unless the victim has it.
void hand_over_lock(Process& process, File& file) {
  process.sleep_for(std::chrono::milliseconds(2));
  ASSERT_TRUE(file.set_lock({}, {}, false));
  process.sleep_for(kHandoffTimeout / 5);
  if (file.find_conflicting_lock({}, kExclusiveLock).value()) return;
  const auto start_time = process.get_monotonic_time();
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(file.set_lock({}, kExclusiveLock, true));
    ASSERT_TRUE(file.set_lock({}, {}, false));
  }
  EXPECT_LT(process.get_monotonic_time() - start_time, 2 * kHandoffTimeout);
}

using LockWaiterTest = testing::TestWithParam<std::tuple<bool, bool>>;

TEST_P(LockWaiterTest, StoppedWaiterCostsOthersOneTimeoutAtMost) {
  const bool should_crash = std::get<1>(GetParam());
  bool is_stopped = true;
  for (uint64_t access_index = 0; is_stopped; access_index += kSamplingPeriod) {
    SCOPED_TRACE(access_index);
    Scenario scenario(std::get<0>(GetParam()));
    scenario.cluster.get_simulator().set_clock_frozen(false);
    Host& survivor = scenario.survivor_host;
    Host& victim = scenario.victim_host;
    std::optional<File> holder = survivor.file_system->open({}, scenario.file, O_PATH).value();
    ASSERT_TRUE(holder->set_lock({}, kExclusiveLock, false));
    survivor.process.spawn_fiber([&] { hand_over_lock(survivor.process, *holder); });
    const Scenario::Action wait_for_lock = [&] {
      Result<File> file = victim.file_system->open({}, scenario.file, O_PATH);
      EXPECT_TRUE((file && file->set_lock({}, kExclusiveLock, true)) ||
                  victim.process.has_crashed());
    };
    is_stopped = scenario.run_victim(
        [&](Scenario&) { return Scenario::Action(wait_for_lock); }, access_index,
        [&] {
          if (should_crash) return scenario.cluster.crash_host(victim, CrashKind::kPowerLoss);
          victim.process.pause();
        });
    holder.reset();
    const Result<Statistics> result = scenario.finish_scenario();
    ASSERT_TRUE(result) << describe_error(result.error());
  }
}

INSTANTIATE_TEST_SUITE_P(Simulation, LockWaiterTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace poolfs::simulation
