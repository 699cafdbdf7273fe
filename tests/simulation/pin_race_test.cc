// Races of unpin_directory(). It takes several transactions, so these calls bypass the model.
#include <set>

#include "simulation/race_fixture.h"

namespace poolfs::simulation {
namespace {

class PinRaceTest : public RaceFixture {
 protected:
  // Makes the victim the only host, and pins n6 down to `directory`.
  static void prepare_unpin(Scenario& scenario, InodeNumber directory) {
    scenario.cluster.report_error(scenario.victim_host.file_system->pin_directory({}, directory));
    scenario.survivor.close_handles();
    scenario.cluster.leave_host(scenario.survivor_host);
    scenario.survivor_host.caches_pinned_names = true;
  }

  // The victim is the only host, and unpins n6. At each of its accesses it pauses, and the survivor
  // joins and calls `interfere`. `check` receives the victim's errno.
  static void explore_unpin(const std::function<void(Scenario&)>& interfere,
                            const std::function<void(Scenario&, int)>& check) {
    bool is_stopped = true;
    for (uint64_t access_index = 0; is_stopped && !HasFailure(); ++access_index) {
      SCOPED_TRACE(access_index);
      Scenario scenario(GetParam());
      FileSystem& victim = *scenario.victim_host.file_system;
      prepare_unpin(scenario, scenario.first_directory);
      int error = 0;
      const auto unpin_directory = [&] {
        const Result<void> result = victim.unpin_directory({}, scenario.first_directory);
        error = result ? 0 : result.error().code;
      };
      is_stopped = scenario.run_victim([&](Scenario&) { return unpin_directory; }, access_index,
                                       [&] { scenario.victim_host.process.pause(); });
      scenario.run_as_survivor([&] {
        scenario.cluster.report_error(scenario.cluster.join_host(scenario.survivor_host));
        interfere(scenario);
      });
      scenario.victim_host.process.resume();
      scenario.cluster.run_fibers();
      check(scenario, error);
      scenario.cluster.leave_host(scenario.survivor_host);
      unpin_directory();
      EXPECT_EQ(error, 0);
      const Result<Statistics> result = scenario.finish_scenario();
      ASSERT_TRUE(result) << describe_error(result.error());
    }
  }

  // Calls `interrupt` at each access of the victim's unpin of n6 and n6/n2. The survivor then
  // joins, calls `remove_victim`, and finishes the unpin.
  static void explore_interrupted_unpin(const std::function<void(Scenario&)>& interrupt,
                                        const std::function<void(Scenario&)>& remove_victim) {
    std::set<std::pair<bool, bool>> parent_and_child_pins;
    bool is_interrupted = true;
    for (uint64_t access_index = 0; std::exchange(is_interrupted, false); ++access_index) {
      SCOPED_TRACE(access_index);
      Scenario scenario(GetParam());
      Host& survivor = scenario.survivor_host;
      prepare_unpin(scenario, scenario.empty_directory);
      const auto unpin_directory = [&] {
        std::ignore =
            scenario.victim_host.file_system->unpin_directory({}, scenario.first_directory);
      };
      const auto load_pins = [&] {
        return std::pair(is_pinned(survivor, scenario.first_directory),
                         is_pinned(survivor, scenario.empty_directory));
      };
      const auto interrupt_victim = [&] {
        is_interrupted = true;
        interrupt(scenario);
      };
      scenario.run_victim([&](Scenario&) { return unpin_directory; }, access_index,
                          interrupt_victim);
      scenario.cluster.report_error(scenario.cluster.join_host(survivor));
      const auto observed_pins = load_pins();
      parent_and_child_pins.insert(observed_pins);
      remove_victim(scenario);
      EXPECT_EQ(load_pins(), observed_pins);
      scenario.cluster.report_error(
          survivor.file_system->unpin_directory({}, scenario.first_directory));
      EXPECT_EQ(load_pins(), std::pair(false, false));
      const Result<Statistics> result = scenario.finish_scenario();
      ASSERT_TRUE(result) << describe_error(result.error());
    }
    EXPECT_EQ(parent_and_child_pins,
              (std::set{std::pair(true, true), std::pair(true, false), std::pair(false, false)}));
  }

  static bool is_pinned(const Host& host, InodeNumber directory) {
    return host.file_system->get_attributes({}, directory).value().is_pinned;
  }
};

TEST_P(PinRaceTest, PinThatAJoiningHostHasSeenStays) {
  std::set<int> errors;
  bool has_seen_pin = false;
  explore_unpin(
      [&](Scenario& scenario) {
        has_seen_pin = is_pinned(scenario.survivor_host, scenario.first_directory);
      },
      [&](Scenario& scenario, int error) {
        EXPECT_EQ(is_pinned(scenario.victim_host, scenario.first_directory), has_seen_pin);
        errors.insert(error);
      });
  EXPECT_EQ(errors, (std::set{0, EUSERS}));
}

TEST_P(PinRaceTest, PinnedChildImpliesPinnedParent) {
  std::set<bool> parent_states;
  explore_unpin(
      [](Scenario& scenario) {
        scenario.cluster.report_error(
            scenario.survivor_host.file_system->pin_directory({}, scenario.empty_directory));
        scenario.cluster.leave_host(scenario.survivor_host);
      },
      [&](Scenario& scenario, int error) {
        const bool is_parent_pinned = is_pinned(scenario.victim_host, scenario.first_directory);
        EXPECT_EQ(error, 0);
        EXPECT_EQ(is_pinned(scenario.victim_host, scenario.empty_directory), is_parent_pinned);
        parent_states.insert(is_parent_pinned);
      });
  EXPECT_EQ(parent_states.size(), 2) << "each host must win at some access";
}

TEST_P(PinRaceTest, OtherHostFinishesTheUnpinOfAKilledHost) {
  explore_interrupted_unpin(
      [](Scenario& scenario) {
        scenario.cluster.crash_host(scenario.victim_host, CrashKind::kKill);
      },
      [](Scenario& scenario) { scenario.cluster.run_maintenance(scenario.survivor_host); });
}

POOLFS_INSTANTIATE_RACE_TEST(PinRaceTest);

using RemotePinRaceTest = PinRaceTest;

TEST_P(RemotePinRaceTest, TimedOutUnpinRemovesNoPinThatAnotherHostHasSeen) {
  explore_interrupted_unpin([](Scenario& scenario) { scenario.victim_host.process.begin_outage(); },
                            [](Scenario& scenario) {
                              scenario.victim_host.process.end_outage();
                              scenario.victim.close_handles();
                              scenario.cluster.leave_host(scenario.victim_host);
                            });
}

INSTANTIATE_TEST_SUITE_P(Simulation, RemotePinRaceTest, testing::Values(true));

}  // namespace
}  // namespace poolfs::simulation
