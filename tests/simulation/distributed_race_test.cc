// Races in distributed directories. POOLFS_SIMULATION_PARTITIONS runs the other races there too.
#include <fcntl.h>

#include "fs/transfer_support.h"
#include "simulation/model/base_image.h"
#include "simulation/race_fixture.h"
#include "simulation/test_scale.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

// With three partitions, these names are in all of them.
constexpr size_t kNameCount = 8;

Scenario make_scenario(uint32_t retained_name_count = 0) {
  return Scenario(true, 3, 1, retained_name_count, Scenario::kDefaultBucketCount,
                  Partitioning::kDistributed);
}

class DistributedRaceTest : public RaceFixture {
 protected:
  static void explore(const Scenario::Preparation& prepare,
                      const std::function<void(Scenario&)>& interfere,
                      uint64_t sampling_period = 1) {
    explore_race(prepare, interfere, sampling_period * kSamplingPeriod,
                 Scenario::kDefaultBucketCount, Partitioning::kDistributed);
  }

  // The victim creates a name in the empty directory, in each partition in turn.
  static void explore_creation(const std::function<void(Scenario&)>& interfere) {
    for (size_t index = 0; index < kNameCount / 2; ++index) {
      explore(
          [&](Scenario& scenario) {
            Operation create = make_create(scenario.empty_directory, get_test_name(index));
            create.uid = 1;
            // The second creation finds its shard and its reservation, and is one transaction.
            scenario.execute_checked(scenario.victim, create);
            scenario.execute_checked(scenario.victim,
                                     make_operation(kUnlink, create.inode, create.name));
            return scenario.make_victim_action(create);
          },
          interfere, 3);
    }
  }
};

TEST_P(DistributedRaceTest, CreationAndChmod) {
  explore_creation([](Scenario& scenario) {
    scenario.execute_checked(scenario.survivor,
                             make_update(scenario.empty_directory, {.mode = 0700}));
  });
}

TEST_P(DistributedRaceTest, CreationAndRemovalOfItsDirectory) {
  explore_creation([](Scenario& scenario) {
    scenario.survivor.execute(make_operation(kRemoveDirectory, scenario.first_directory, "n2"));
  });
}

// The survivor finishes the barrier, from whichever step the victim has reached.
TEST_P(DistributedRaceTest, PausedBarrierDelaysNoWriter) {
  explore(
      [](Scenario& scenario) {
        return scenario.make_victim_action(
            make_update(scenario.first_directory, {.mode = 0700, .modify_time = 2}));
      },
      [](Scenario& scenario) {
        scenario.execute_checked(scenario.survivor, make_rename(scenario.first_directory, "n1",
                                                                scenario.first_directory, "n3"));
      },
      7);
}

// The victim has walked the path before, so it checks the names in the copies.
TEST_P(DistributedRaceTest, PathWalkAndChangeOfAName) {
  const std::vector<std::function<Operation(Scenario&)>> changes = {
      [](Scenario& tree) {
        return make_rename(tree.first_directory, "n2", tree.first_directory, "n3");
      },
      [](Scenario& tree) {
        return make_rename(tree.first_directory, "n2", tree.second_directory, "n2");
      },
      [](Scenario& tree) { return make_operation(kRemoveDirectory, tree.first_directory, "n2"); }};
  for (const auto& make_change : changes) {
    explore(
        [](Scenario& scenario) {
          const Operation walk = make_path_operation(kStatPath, {"n6", "n2"});
          scenario.execute_checked(scenario.victim, walk);
          return scenario.make_victim_action(walk);
        },
        [&](Scenario& scenario) {
          scenario.execute_checked(scenario.survivor, make_change(scenario));
        },
        11);
    Scenario scenario = make_scenario();
    const Operation lookup = make_operation(kLookup, scenario.first_directory, "n2");
    scenario.execute_checked(scenario.victim, lookup);
    scenario.execute_checked(scenario.survivor, make_change(scenario));
    EXPECT_EQ(scenario.victim.execute(lookup).outcome.error, ENOENT);
  }
}

// The base directory n1 has an overlay name and a whiteout, which the distribution moves.
TEST_P(DistributedRaceTest, CreationAndDistribution) {
  InodeNumber directory{};
  const auto prepare_directory = [&](Scenario& scenario) {
    directory = look_up_name(scenario, kRootInode, "n1");
    scenario.execute_checked(scenario.victim, make_rename(directory, "n0", directory, "n7"));
  };
  const auto distribute = [&](Host& host) {
    EXPECT_OK(TransferSupport::distribute_path(*host.file_system, {}, directory));
  };
  for (const char* name : {"n4", "n5", "n6"}) {
    explore(
        [&](Scenario& scenario) {
          prepare_directory(scenario);
          return scenario.make_victim_action(make_create(directory, name));
        },
        [&](Scenario& scenario) { distribute(scenario.survivor_host); }, 5);
    // The distribution of an empty directory moves no name, and must still write its shard.
    explore(
        [&](Scenario& scenario) {
          directory = scenario
                          .execute_checked(scenario.victim,
                                           make_operation(kMakeDirectory, kRootInode, "n8"))
                          .outcome.attributes.inode;
          scenario.execute_checked(scenario.victim, make_create(directory, name));
          scenario.execute_checked(scenario.victim, make_operation(kUnlink, directory, name));
          return scenario.make_victim_action(make_create(directory, name));
        },
        [&](Scenario& scenario) { distribute(scenario.survivor_host); }, 5);
  }
  explore(
      [&](Scenario& scenario) {
        prepare_directory(scenario);
        return [&] { distribute(scenario.victim_host); };
      },
      [&](Scenario& scenario) {
        scenario.execute_checked(scenario.survivor, make_create(directory, "n4"));
        scenario.execute_checked(scenario.survivor, make_update(directory, {.access_time = 1}));
      },
      23);
}

// Fails if a publication commits below the old path after a lookup has missed it under the new one.
TEST_P(DistributedRaceTest, PublicationAndRenameOfAnAncestor) {
  int refused_count = 0;
  for (size_t name_index = 0; name_index < kNameCount / 2; ++name_index) {
    const std::string name = get_test_name(name_index);
    bool is_paused = true;
    for (uint64_t access_index = 0; is_paused; access_index += 5 * kSamplingPeriod) {
      Scenario scenario = make_scenario();
      FileSystem& survivor = *scenario.survivor_host.file_system;
      REQUIRE(survivor.create_cache_tree({}, scenario.empty_directory));
      Result<InodeNumber> publication;
      const auto publish = [&] {
        publication =
            scenario.victim_host.file_system->publish_entry({}, kRootInode, "n6/n2/" + name, {});
      };
      publish();
      REQUIRE(scenario.victim_host.file_system->unlink({}, scenario.empty_directory, name));
      is_paused = scenario.run_victim([&](Scenario&) { return publish; }, access_index,
                                      [&] { scenario.victim_host.process.pause(); });
      REQUIRE(survivor.rename({}, kRootInode, "n6", kRootInode, "n9"));
      const bool was_published = survivor.lookup({}, scenario.empty_directory, name).has_value();
      scenario.victim_host.process.resume();
      scenario.cluster.run_fibers();
      ASSERT_EQ(publication.has_value(), was_published) << name << " at access " << access_index;
      refused_count += publication ? 0 : 1;
    }
  }
  EXPECT_GT(refused_count, 0);
}

// Runs `operation` on the victim. After every few of its accesses, the survivor renames entries of
// the first directory. Returns false if the victim starves.
bool run_beside_renames(Scenario& scenario, const Operation& operation, Random& random,
                        uint64_t max_access_count) {
  constexpr int kMaxPauseCount = 4000;
  Process& process = scenario.victim_host.process;
  const InodeNumber directory = scenario.first_directory;
  process.spawn_fiber([&] { scenario.victim.execute(operation); });
  std::array<std::string, 3> names = {"n0", "n1", "n3"};
  int pause_count = 0;
  for (; pause_count < kMaxPauseCount; ++pause_count) {
    process.call_before_access(random.generate_below(max_access_count), [&] { process.pause(); });
    scenario.cluster.run_fibers();
    if (!process.is_paused()) break;
    std::swap(names[0], names[random.generate_below(2)]);
    scenario.execute_checked(scenario.survivor,
                             make_rename(directory, names[0], directory, names[2]));
    std::swap(names[0], names[2]);
    process.resume();
  }
  process.call_before_access(0, nullptr);
  return pause_count < kMaxPauseCount;
}

// No two collects are equal, so the listing needs a barrier, which the survivor often finishes.
TEST_P(DistributedRaceTest, ListingEndsBesideConstantRenames) {
  for (uint64_t seed = 0; seed < 60; seed += kSamplingPeriod) {
    Random random(seed);
    Scenario scenario = make_scenario(/*retained_name_count=*/1024);
    // The copies then have the snapshot version of an earlier barrier.
    scenario.execute_checked(scenario.survivor,
                             make_update(scenario.first_directory, {.modify_time = 2}));
    scenario.execute_checked(scenario.survivor, make_create(scenario.first_directory, "n5"));
    EXPECT_TRUE(run_beside_renames(scenario, make_operation(kList, scenario.first_directory),
                                   random, 4 + seed))
        << "seed " << seed;
    const Result<Statistics> result = scenario.finish_scenario();
    ASSERT_TRUE(result) << "seed " << seed << ": " << describe_error(result.error());
  }
}

TEST_P(DistributedRaceTest, StatNeedsNoPriorityBesideConstantRenames) {
  for (uint64_t seed = 0; seed < 20; seed += kSamplingPeriod) {
    Random random(seed);
    Scenario scenario = make_scenario();
    EXPECT_TRUE(run_beside_renames(
        scenario, make_operation(kGetAttributes, scenario.first_directory), random, 8));
    EXPECT_EQ(scenario.victim_host.file_system->get_counter(Counter::kAnnouncements), 0);
    const Result<Statistics> result = scenario.finish_scenario();
    ASSERT_TRUE(result) << "seed " << seed << ": " << describe_error(result.error());
  }
}

// The home copy keeps an open directory alive, and the other copies are freed with it.
TEST_P(DistributedRaceTest, UseOfARemovedDirectoryAndItsReclamation) {
  explore(
      [](Scenario& scenario) {
        scenario.execute_checked(scenario.survivor,
                                 make_operation(kList, scenario.empty_directory));
        scenario.execute_checked(scenario.victim,
                                 make_operation(kRemoveDirectory, scenario.first_directory, "n2"));
        return [&] { scenario.cluster.reclaim_space(scenario.victim_host); };
      },
      [](Scenario& scenario) {
        const InodeNumber directory = scenario.empty_directory;
        scenario.survivor.execute(make_operation(kLookup, directory, "n0"));
        scenario.survivor.execute({.kind = kOpen, .inode = directory, .flags = O_RDONLY});
        scenario.cluster.reclaim_space(scenario.survivor_host);
        scenario.survivor.execute(make_operation(kGetAttributes, directory));
        scenario.survivor.close_handles();
      },
      97);
}

INSTANTIATE_TEST_SUITE_P(Simulation, DistributedRaceTest, testing::Values(true),
                         [](const auto&) { return "Remote"; });

}  // namespace
}  // namespace poolfs::simulation
