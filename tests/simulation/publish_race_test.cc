// Races for one name, which a publication may win without a commit.
#include "simulation/race_fixture.h"
#include "simulation/test_scale.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

class PublishRaceTest : public RaceFixture {
 protected:
  static const HistoryEntry& publish_entry(Scenario& scenario, Client& client, const char* name,
                                           uint32_t length) {
    Operation publication = make_operation(kPublishFile, scenario.empty_directory, name);
    publication.payload = {length, length};
    publication.is_cache_entry = true;
    return scenario.execute_checked(client, publication);
  }

  static void rename_entry(Scenario& scenario, const char* source, const char* target,
                           RenameMode mode) {
    const InodeNumber directory = scenario.empty_directory;
    scenario.execute_checked(scenario.survivor,
                             make_rename(directory, source, directory, target, mode));
  }

  // The victim replaces n0. Returns how often it did not commit.
  static int explore_publication(const std::function<void(Scenario&)>& interfere) {
    int skipped_count = 0;
    explore_race(
        [&](Scenario& scenario) {
          scenario.execute_checked(scenario.victim,
                                   make_operation(kCreateCacheTree, scenario.empty_directory));
          publish_entry(scenario, scenario.survivor, "n0", 10);
          publish_entry(scenario, scenario.survivor, "n1", 20);
          return [&] {
            const HistoryEntry& call = publish_entry(scenario, scenario.victim, "n0", 30);
            skipped_count += call.outcome.attributes.inode == InodeNumber{} ? 1 : 0;
          };
        },
        interfere, kSamplingPeriod);
    return skipped_count;
  }
};

TEST_P(PublishRaceTest, LoserOfAReplacementSkipsItsCommit) {
  const int skipped_count = explore_publication(
      [](Scenario& scenario) { publish_entry(scenario, scenario.survivor, "n0", 40); });
  EXPECT_EQ(skipped_count > 0, GetParam());
}

// In these races, the file that the name had remains visible under another name.
TEST_P(PublishRaceTest, LoserOfAnExchangeCommits) {
  EXPECT_EQ(explore_publication([](Scenario& scenario) {
              rename_entry(scenario, "n0", "n1", RenameMode::kExchange);
            }),
            0);
}

TEST_P(PublishRaceTest, LoserOfAMoveAndAnInsertionCommits) {
  const int skipped_count = explore_publication([](Scenario& scenario) {
    rename_entry(scenario, "n0", "n1", RenameMode::kReplace);
    publish_entry(scenario, scenario.survivor, "n0", 40);
  });
  EXPECT_EQ(skipped_count, 0);
}

POOLFS_INSTANTIATE_RACE_TEST(PublishRaceTest);

}  // namespace
}  // namespace poolfs::simulation
