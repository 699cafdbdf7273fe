// Races of unpin_directory(). It takes several transactions, so these calls bypass the model.
#include <set>

#include "simulation/race_fixture.h"

namespace poolfs::simulation {
namespace {

class PinRaceTest : public RaceFixture {
 protected:
  // The victim is the only host, and unpins n6. At each of its accesses it pauses, and the survivor
  // joins and calls `interfere`. `check` receives the victim's errno.
  static void explore_unpin(const std::function<void(Scenario&)>& interfere,
                            const std::function<void(Scenario&, int)>& check) {
    bool is_stopped = true;
    for (uint64_t access_index = 0; is_stopped && !HasFailure(); ++access_index) {
      SCOPED_TRACE(access_index);
      Scenario scenario(GetParam());
      FileSystem& victim = *scenario.victim_host.file_system;
      scenario.cluster.report_error(victim.pin_directory({}, scenario.first_directory));
      scenario.survivor.close_handles();
      scenario.cluster.leave_host(scenario.survivor_host);
      int error = 0;
      const auto unpin_directory = [&] {
        const Result<void> result = victim.unpin_directory({}, scenario.first_directory);
        error = result ? 0 : result.error().code;
      };
      is_stopped = scenario.run_victim([&](Scenario&) { return unpin_directory; }, access_index,
                                       [&] { scenario.victim_host.process.pause(); });
      scenario.survivor_host.caches_pinned_names = true;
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

POOLFS_INSTANTIATE_RACE_TEST(PinRaceTest);

}  // namespace
}  // namespace poolfs::simulation
