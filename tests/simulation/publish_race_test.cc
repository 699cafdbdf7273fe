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

// The renamer may have derived its file from the one that it replaces.
TEST_P(PublishRaceTest, LoserOfAConditionalRenameCommits) {
  const int skipped_count = explore_publication([](Scenario& scenario) {
    Operation rename = make_rename(scenario.empty_directory, "n1", scenario.empty_directory, "n0");
    rename.has_rename_condition = true;
    scenario.execute_checked(scenario.survivor, rename);
  });
  EXPECT_EQ(skipped_count, 0);
}

// Pauses a publication of n6/n2/n0 at each access. If the name is absent after `change_path`, which
// makes that path unusable, the publication must fail.
void explore_path_change(bool is_remote,
                         const std::function<Result<void>(FileSystem&, Scenario&)>& change_path,
                         uint32_t bucket_count = Scenario::kDefaultBucketCount) {
  int refused_count = 0;
  bool is_paused = true;
  for (uint64_t access_index = 0; is_paused; ++access_index) {
    Scenario scenario(is_remote, 3, 1, 0, bucket_count);
    FileSystem& survivor = *scenario.survivor_host.file_system;
    ASSERT_TRUE(survivor.create_cache_tree({}, scenario.empty_directory, {}));
    ASSERT_TRUE(survivor.set_attributes({}, kRootInode, {.mode = 0777}));
    for (const InodeNumber directory : {scenario.first_directory, scenario.empty_directory}) {
      ASSERT_TRUE(survivor.set_attributes({}, directory, {.mode = 0777}));
    }
    Result<InodeNumber> publication;
    const auto publish = [&] {
      publication = scenario.victim_host.file_system->publish_entry({.uid = 7, .gid = 7},
                                                                    kRootInode, "n6/n2/n0", {});
    };
    is_paused = scenario.run_victim([&](Scenario&) { return publish; }, access_index,
                                    [&] { scenario.victim_host.process.pause(); });
    bool was_published = false;
    scenario.run_as_survivor([&] {
      EXPECT_TRUE(change_path(survivor, scenario));
      was_published = survivor.lookup({}, scenario.empty_directory, "n0").has_value();
    });
    scenario.victim_host.process.resume();
    scenario.cluster.run_fibers();
    ASSERT_EQ(publication.has_value(), was_published) << "pause before access " << access_index;
    refused_count += publication ? 0 : 1;
  }
  EXPECT_GT(refused_count, 0);
}

TEST_P(PublishRaceTest, PublicationAndRenameOfItsDirectory) {
  explore_path_change(GetParam(), [](FileSystem& host, Scenario& scenario) {
    return host.rename({}, scenario.first_directory, "n2", scenario.first_directory, "n5");
  });
}

TEST_P(PublishRaceTest, PublicationAndRenameOfAnAncestor) {
  explore_path_change(GetParam(), [](FileSystem& host, Scenario&) {
    return host.rename({}, kRootInode, "n6", kRootInode, "n9");
  });
}

// In a small table, the guards of a directory include the bucket version of every name.
TEST_P(PublishRaceTest, PublicationAndRenameOfAnAncestorInALargeTable) {
  explore_path_change(
      GetParam(),
      [](FileSystem& host, Scenario&) {
        return host.rename({}, kRootInode, "n6", kRootInode, "n9");
      },
      1024);
}

TEST_P(PublishRaceTest, PublicationAndChmodOfAnAncestor) {
  explore_path_change(GetParam(), [](FileSystem& host, Scenario& scenario) -> Result<void> {
    TRY(host.set_attributes({}, scenario.first_directory, {.mode = 0700}));
    return {};
  });
}

POOLFS_INSTANTIATE_RACE_TEST(PublishRaceTest);

}  // namespace
}  // namespace poolfs::simulation
