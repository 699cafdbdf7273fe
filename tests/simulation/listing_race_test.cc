// Races of a listing with changes of its directory.
#include "simulation/model/base_image.h"
#include "simulation/race_fixture.h"
#include "simulation/test_scale.h"
#include "support/result_assertions.h"
#include "txn/protocol.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

using ListingRaceTest = RaceFixture;

// A rollback invalidates listing slots without changing their values.
TEST_P(ListingRaceTest, ListingAndInvalidating) {
  explore_race(
      [](Scenario& scenario) {
        return scenario.make_victim_action(make_operation(kList, scenario.first_directory));
      },
      [](Scenario& scenario) {
        Process& process = scenario.survivor_host.process;
        const auto pool_context = REQUIRE(attach_pool(process.get_pool(), process));
        ReconnectingConnection connection(*pool_context);
        const PoolOffset pages = pool_context->layout.get_unit(Heap::kPage, 0);
        std::vector<Word> words(pool_context->layout.get_unit_count(Heap::kPage) * kWordsPerPage);
        REQUIRE(load_words(connection, pages, words));
        for (size_t index = 0; index < words.size(); ++index) {
          const Word& word = words[index];
          if (word.value != 0)
            REQUIRE(swap_word(connection, get_word_address(pages, index), word, word.value));
        }
      });
}

// Reclamation frees the whiteouts that hide the base image's entries, and puts them in no removal
// log. A first change makes the listing restart and rely on the removal logs.
TEST_P(ListingRaceTest, ListingAndReclamationOfBaseDirectory) {
  InodeNumber directory{};
  for (uint64_t second_pause = 0; second_pause < 128; second_pause += 8 * kSamplingPeriod) {
    explore_race(
        [&](Scenario& scenario) {
          directory = look_up_name(scenario, kRootInode, "n1");
          for (const char* name : {"n0", "n1"})
            scenario.execute_checked(scenario.victim, make_operation(kUnlink, directory, name));
          return scenario.make_victim_action(make_operation(kList, directory));
        },
        [&](Scenario& scenario) {
          for (const OperationKind kind : {kMakeDirectory, kRemoveDirectory})
            scenario.execute_checked(scenario.survivor, make_operation(kind, directory, "n2"));
          Process& process = scenario.victim_host.process;
          process.call_before_access(second_pause, [&] { process.pause(); });
          process.resume();
          scenario.cluster.get_simulator().get_scheduler().sleep_for(kTickInterval);
          process.call_before_access(0, nullptr);
          scenario.execute_checked(scenario.survivor,
                                   make_operation(kRemoveDirectory, kRootInode, "n1"));
          scenario.cluster.reclaim_space(scenario.survivor_host);
        });
  }
}

// A listing reads the removal logs only after its first scan has met a change, so this race needs
// several pauses. Their positions are random, as are the changes during each.
TEST_P(ListingRaceTest, ListingAndRepeatedChanges) {
  constexpr uint64_t kRunCount = 3000;
  constexpr uint64_t kMaxAccessesBetweenPauses = 48;
  constexpr int kMaxPauseCount = 12;
  for (uint64_t seed = 0; seed < kRunCount; seed += kSamplingPeriod) {
    Random random(seed);
    Scenario scenario(GetParam());
    Process& process = scenario.victim_host.process;
    const InodeNumber directory = scenario.first_directory;
    process.spawn_fiber([&] {
      for (int count = 0; count < 3; ++count)
        scenario.victim.execute(make_operation(kList, directory));
    });
    for (int pause_count = 0; pause_count < kMaxPauseCount; ++pause_count) {
      process.call_before_access(random.generate_below(kMaxAccessesBetweenPauses),
                                 [&] { process.pause(); });
      scenario.cluster.run_fibers();
      if (!process.is_paused()) break;
      for (uint64_t count = random.generate_log_uniform(5); count > 0; --count) {
        scenario.survivor.execute(make_rename(directory, get_test_name(random.generate_below(4)),
                                              directory, get_test_name(random.generate_below(4)),
                                              RenameMode::kNoReplace));
      }
      process.resume();
    }
    process.call_before_access(0, nullptr);
    const Result<Statistics> result = scenario.finish_scenario();
    ASSERT_TRUE(result) << "seed " << seed << ": " << describe_error(result.error());
  }
}

POOLFS_INSTANTIATE_RACE_TEST(ListingRaceTest);

}  // namespace
}  // namespace poolfs::simulation
