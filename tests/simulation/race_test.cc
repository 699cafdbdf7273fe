// Races that random schedules reach too rarely for a short run. The victim pauses at each access of
// its action in turn, and the survivor then runs the one sequence that can invalidate that action.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <set>

#include "overlay/key_hash.h"
#include "simulation/race_fixture.h"
#include "simulation/test_scale.h"
#include "support/result_assertions.h"
#include "txn/transaction.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

class RaceTest : public RaceFixture {
 protected:
  // Runs the race on a directory without a shard, and on one with a shard.
  static void explore_directory_race(
      const std::function<Operation(Scenario&)>& make_victim_operation,
      const std::function<Operation(Scenario&)>& make_survivor_operation) {
    for (const bool has_shard : {false, true}) {
      explore_race(
          [&](Scenario& scenario) {
            for (const OperationKind kind : {kMakeDirectory, kRemoveDirectory}) {
              if (has_shard)
                scenario.execute_checked(scenario.victim,
                                         make_operation(kind, scenario.empty_directory, "n0"));
            }
            return scenario.make_victim_action(make_victim_operation(scenario));
          },
          [&](Scenario& scenario) {
            scenario.survivor.execute(make_survivor_operation(scenario));
          });
    }
  }

  static Operation make_unprivileged_create(Scenario& scenario) {
    Operation operation = make_create(scenario.empty_directory, "n1");
    operation.uid = 1;
    return operation;
  }

  static Operation make_rmdir(Scenario& scenario) {
    return make_operation(kRemoveDirectory, scenario.first_directory, "n2");
  }

  // The victim reclaims the small file n1, after `prepare` has dealt with the survivor's handle.
  static void explore_reclamation_race(
      const std::function<void(Scenario&)>& prepare,
      const std::function<void(Scenario&, InodeNumber)>& interfere) {
    InodeNumber orphan{};
    explore_race(
        [&](Scenario& scenario) {
          orphan = scenario
                       .execute_checked(scenario.survivor,
                                        make_operation(kOpenAt, scenario.first_directory, "n1"))
                       .outcome.attributes.inode;
          prepare(scenario);
          scenario.execute_checked(scenario.victim,
                                   make_operation(kUnlink, scenario.first_directory, "n1"));
          return [&scenario] { scenario.cluster.reclaim_space(scenario.victim_host); };
        },
        [&](Scenario& scenario) { interfere(scenario, orphan); });
  }

  static void renew_survivor_lease(Scenario& scenario, InodeNumber orphan) {
    scenario.cluster.run_maintenance(scenario.survivor_host);
    scenario.survivor.execute(make_operation(kGetAttributes, orphan));
  }
};

TEST_P(RaceTest, TwoCreationsOfOneName) {
  explore_directory_race(make_unprivileged_create, make_unprivileged_create);
}

// A touch does not write the inode's slot, but must report a removal that precedes its commit.
TEST_P(RaceTest, TouchAndRemovalOfTheLastName) {
  explore_race(
      [](Scenario& scenario) {
        Operation touch =
            make_operation(kSetAttributes, look_up_name(scenario, scenario.first_directory, "n1"));
        touch.update.access_time = touch.update.modify_time = 1000;
        return scenario.make_victim_action(touch);
      },
      [](Scenario& scenario) {
        const InodeNumber file = look_up_name(scenario, scenario.first_directory, "n1");
        scenario.execute_checked(scenario.survivor,
                                 make_operation(kUnlink, scenario.first_directory, "n1"));
        scenario.survivor.execute(make_operation(kGetAttributes, file));
      });
}

// A new inode is inserted without its guard, so a host must not remember that it was absent. A host
// that returns from expiry makes such a lookup, for the hazard slot of a creation in flight.
TEST_P(RaceTest, InodeLookupBeforeItsCreation) {
  const auto create_file = [](Scenario& scenario, const char* name) {
    return scenario.execute_checked(scenario.victim, make_create(scenario.first_directory, name))
        .outcome.attributes.inode;
  };
  // With some of the names, the creation writes the inode's guard by chance.
  for (const char* name : {"n3", "n4"}) {
    Scenario earlier_run(GetParam());
    const InodeNumber inode = create_file(earlier_run, name);
    Scenario scenario(GetParam());
    FileSystem& file_system = *scenario.survivor_host.file_system;
    EXPECT_FALSE(file_system.set_attributes({}, inode, {.mode = 0600}));
    ASSERT_EQ(create_file(scenario, name), inode);
    EXPECT_TRUE(file_system.set_attributes({}, inode, {.mode = 0600}));
  }
}

TEST_P(RaceTest, CreationAndChmod) {
  explore_directory_race(make_unprivileged_create, [](Scenario& scenario) {
    return make_update(scenario.empty_directory, {.mode = 0700});
  });
}

// The truncation changes no entry of the directory, but depends on its search permission.
TEST_P(RaceTest, TruncatingOpenAndChmod) {
  for (const char* directory_name : {"n6", "n1"}) {  // In the overlay, and in the base image.
    InodeNumber directory{};
    explore_race(
        [&](Scenario& scenario) {
          directory = look_up_name(scenario, kRootInode, directory_name);
          Operation open = make_operation(kOpenAt, directory, "n1");
          open.flags |= O_TRUNC;
          open.uid = 2;
          return scenario.make_victim_action(open);
        },
        [&](Scenario& scenario) {
          scenario.execute_checked(scenario.survivor, make_update(directory, {.mode = 0700}));
          look_up_name(scenario, directory, "n1");
        });
  }
}

TEST_P(RaceTest, CreationAndRmdir) {
  explore_directory_race(make_unprivileged_create, make_rmdir);
  explore_directory_race(make_rmdir, make_unprivileged_create);
}

// The link count and the modification time come from different words of a shard.
TEST_P(RaceTest, DirectoryAttributesAndMkdir) {
  explore_race(
      [](Scenario& scenario) {
        scenario.execute_checked(scenario.victim,
                                 make_update(scenario.first_directory, {.modify_time = 2}));
        return scenario.make_victim_action(
            make_operation(kGetAttributes, scenario.first_directory));
      },
      [](Scenario& scenario) {
        scenario.survivor.execute(make_operation(kMakeDirectory, scenario.first_directory, "n3"));
      });
}

TEST_P(RaceTest, FileAttributesAndUtimens) {
  explore_race(
      [](Scenario& scenario) {
        return scenario.make_victim_action(make_operation(kGetAttributes, scenario.file));
      },
      [](Scenario& scenario) {
        scenario.survivor.execute(make_update(scenario.file, {.access_time = 2, .modify_time = 3}));
      });
}

TEST_P(RaceTest, UtimensAndLastUnlink) {
  explore_race(
      [](Scenario& scenario) {
        return scenario.make_victim_action(make_update(scenario.file, {.modify_time = 3}));
      },
      [](Scenario& scenario) {
        scenario.survivor.execute(make_operation(kGetAttributes, scenario.file));
        scenario.survivor.execute(make_operation(kUnlink, scenario.first_directory, "n0"));
      });
}

TEST_P(RaceTest, DirectoryAttributesAndUtimensBeforeAChange) {
  explore_race(
      [](Scenario& scenario) {
        // The survivor gets its shard now, since a new one would fail the victim's validation.
        scenario.execute_checked(scenario.survivor, make_create(scenario.first_directory, "n3"));
        scenario.execute_checked(scenario.victim,
                                 make_update(scenario.first_directory, {.modify_time = 2}));
        scenario.execute_checked(scenario.victim,
                                 make_operation(kGetAttributes, scenario.first_directory));
        return scenario.make_victim_action(
            make_operation(kGetAttributes, scenario.first_directory));
      },
      [](Scenario& scenario) {
        scenario.survivor.execute(make_update(scenario.first_directory, {.access_time = 2}));
        scenario.survivor.execute(make_operation(kUnlink, scenario.first_directory, "n1"));
      });
}

// A miss holds during its bucket scan, and a stable word of the same batch at another instant.
TEST(BucketMissTest, FurtherWordOfTheSameBatchNeedsAValidation) {
  const Scenario scenario(true);
  Process& process = scenario.victim_host.process;
  const auto pool_context = REQUIRE(attach_pool(process.get_pool(), process));
  ReconnectingConnection connection(*pool_context);
  Transaction txn(connection, std::nullopt);
  const PoolOffset slot = txn.get_layout().get_slot(SlotIndex{1});
  txn.begin_attempt();
  txn.refresh(slot);
  txn.begin_validated_batch();
  ASSERT_OK(txn.fetch_validated_batch());
  const Word outdated_version{.value = UINT64_MAX};
  ASSERT_OK(txn.add_bucket_version_to_read_set(txn.get_layout().get_bucket(0), outdated_version));
  ASSERT_OK(txn.validate());
  ASSERT_OK(txn.load(slot));
  EXPECT_EQ(get_retry_reason(txn.validate()), RetryReason::kConflict);
}

// The path guards of a directory are the consecutive buckets that start at its home bucket.
bool have_disjoint_path_guards(const Scenario& scenario, InodeNumber first, InodeNumber second) {
  constexpr uint64_t kPathGuardCount = 61;
  Process& process = scenario.victim_host.process;
  const Layout layout = REQUIRE(attach_pool(process.get_pool(), process))->layout;
  const Geometry& geometry = layout.get_geometry();
  const auto get_home_bucket = [&](InodeNumber directory) {
    return KeyHash::compute(layout, {RecordKind::kInode, directory}).home_bucket;
  };
  const uint64_t distance =
      (get_home_bucket(first) + geometry.bucket_count - get_home_bucket(second)) %
      geometry.bucket_count;
  return std::min(distance, geometry.bucket_count - distance) >= kPathGuardCount;
}

TEST_P(RaceTest, DirectoriesMoveIntoEachOther) {
  // In the default table, all directories share path guards, on which the renames conflict even
  // without the write of the directory_move word.
  constexpr uint32_t kBucketCount = 1024;
  // With some of the names, the two renames share a guard word by chance.
  for (const char* name : {"n0", "n1", "n2"}) {
    std::string other_name;
    explore_race(
        [&](Scenario& scenario) {
          InodeNumber other_directory = scenario.empty_directory;
          for (int index = 2;
               !have_disjoint_path_guards(scenario, scenario.empty_directory, other_directory);
               ++index) {
            other_name = fmt::format("n{}", index);
            const Operation mkdir =
                make_operation(kMakeDirectory, scenario.second_directory, other_name);
            other_directory =
                scenario.execute_checked(scenario.victim, mkdir).outcome.attributes.inode;
          }
          return scenario.make_victim_action(
              make_rename(scenario.first_directory, "n2", other_directory, name));
        },
        [&](Scenario& scenario) {
          scenario.survivor.execute(
              make_rename(scenario.second_directory, other_name, scenario.empty_directory, name));
        },
        kSamplingPeriod, kBucketCount);
  }
}

TEST_P(RaceTest, ConditionalUnlinkAndTouch) {
  std::set<int> errors;
  explore_race(
      [&](Scenario& scenario) {
        // The conditional unlink of an open file fails with EBUSY, and never reaches its commit.
        scenario.victim.close_handle(scenario.file_handle);
        const Attributes& attributes =
            scenario.execute_checked(scenario.victim, make_operation(kGetAttributes, scenario.file))
                .outcome.attributes;
        Operation unlink = make_operation(kUnlink, scenario.first_directory, "n0");
        unlink.condition = {scenario.file, attributes.access_time, attributes.modify_time,
                            attributes.change_time};
        return [&, unlink] { errors.insert(scenario.victim.execute(unlink).outcome.error); };
      },
      [](Scenario& scenario) {
        scenario.survivor.execute(make_update(scenario.file, {.modify_time = 2}));
      });
  // The model allows every conditional unlink to fail, so it cannot check that both orders occur.
  EXPECT_EQ(errors, (std::set{0, ECANCELED}));
}

TEST_P(RaceTest, WriteAndBrokenLock) {
  explore_race(
      [](Scenario& scenario) {
        scenario.execute_checked(scenario.victim, make_exclusive_lock(scenario.file_handle));
        return scenario.make_victim_action(
            make_transfer(kWrite, scenario.file_handle, 0, Scenario::kSmallPayload));
      },
      [](Scenario& scenario) {
        scenario.cluster.expire_other_hosts(scenario.survivor_host);
        const OperationId handle =
            scenario.execute_checked(scenario.survivor, make_operation(kOpen, scenario.file)).id;
        scenario.execute_checked(scenario.survivor, make_exclusive_lock(handle));
      });
}

// The model lets the lock of a host break that was once expired, so this test checks by itself that
// a lock which has outlasted the expiry stays.
TEST_P(RaceTest, LockBreakAndReturnFromExpiry) {
  OperationId handle = kNoHandle;
  bool has_lock_survived = false;
  explore_race(
      [&](Scenario& scenario) {
        handle =
            scenario.execute_checked(scenario.survivor, make_operation(kOpen, scenario.file)).id;
        scenario.execute_checked(scenario.survivor, make_exclusive_lock(handle));
        scenario.cluster.expire_other_hosts(scenario.victim_host);
        has_lock_survived = false;
        return [&] {
          const int error =
              scenario.victim.execute(make_exclusive_lock(scenario.file_handle)).outcome.error;
          EXPECT_EQ(error, has_lock_survived ? EAGAIN : 0);
        };
      },
      [&](Scenario& scenario) {
        scenario.cluster.run_maintenance(scenario.survivor_host);
        const Operation read = make_transfer(kRead, handle, 0, Scenario::kSmallPayload);
        has_lock_survived = scenario.survivor.execute(read).outcome.error == 0;
      });
}

TEST_P(RaceTest, ReclamationAndOpen) {
  explore_reclamation_race([](Scenario& scenario) { scenario.survivor.close_handles(); },
                           [](Scenario& scenario, InodeNumber orphan) {
                             scenario.survivor.execute(make_operation(kOpen, orphan));
                           });
}

// A pause drains the store buffer, so here the victim keeps running: it returns from its open, and
// then computes without a pool access while the survivor removes and reclaims the file.
TEST_P(RaceTest, OpenAndReclamation) {
  // The store buffer also drains at random, so each run starts at another random number.
  for (int run_index = 0; run_index < 32; ++run_index) {
    Scenario scenario(GetParam());
    for (int count = 0; count < run_index; ++count) scenario.victim_host.process.generate_random();
    scenario.victim_host.process.spawn_fiber([&] {
      const OperationId handle =
          scenario
              .execute_checked(scenario.victim,
                               make_operation(kOpenAt, scenario.first_directory, "n1"))
              .id;
      scenario.survivor_host.process.spawn_fiber([&] {
        scenario.execute_checked(scenario.survivor,
                                 make_operation(kUnlink, scenario.first_directory, "n1"));
        scenario.cluster.reclaim_space(scenario.survivor_host);
      });
      scenario.cluster.get_simulator().get_scheduler().sleep_for(kTickInterval);
      scenario.execute_checked(scenario.victim,
                               make_transfer(kRead, handle, 0, Scenario::kSmallPayload));
    });
    const Result<Statistics> result = scenario.finish_scenario();
    EXPECT_TRUE(result) << describe_error(result.error());
  }
}

TEST_P(RaceTest, ReclamationAndReturnFromExpiry) {
  explore_reclamation_race(
      [](Scenario& scenario) { scenario.cluster.expire_other_hosts(scenario.victim_host); },
      renew_survivor_lease);
}

// A mapped host that still runs refuses to be fenced, and then keeps its file.
TEST_P(RaceTest, ReclamationAndRejoinAfterFencing) {
  explore_reclamation_race(
      [](Scenario& scenario) {
        scenario.cluster.fence_records(&scenario.survivor_host.process,
                                       scenario.victim_host.process);
      },
      renew_survivor_lease);
}

TEST_P(RaceTest, MkdirAndCacheTreeCreation) {
  const auto make_mkdir = [](Scenario& scenario) {
    return make_operation(kMakeDirectory, scenario.empty_directory, "n3");
  };
  explore_directory_race(make_mkdir, make_cache_tree_creation);
  explore_directory_race(make_cache_tree_creation, make_mkdir);
}

// The link takes its timestamp, and its host expires. It commits during the recount that follows.
TEST_P(RaceTest, RecountAndDelayedLink) {
  constexpr uint64_t kMutationCount = 12;  // After the refill of the reservation.
  bool is_stopped = true;
  for (uint64_t access_index = 0; is_stopped; access_index += kSamplingPeriod) {
    Scenario scenario(GetParam());
    scenario.cluster.get_simulator().set_clock_frozen(false);
    scenario.execute_checked(scenario.survivor, make_cache_tree_creation(scenario));
    const InodeNumber file =
        scenario.execute_checked(scenario.survivor, make_create(scenario.first_directory, "n4"))
            .outcome.attributes.inode;
    Process& process = scenario.survivor_host.process;
    process.call_before_access(
        kMutationCount, [&] { process.pause(); }, AccessFilter::kMutation);
    scenario.run_as_survivor([&] {
      scenario.survivor.execute({.kind = kLink,
                                 .inode = file,
                                 .target_parent = scenario.first_directory,
                                 .target_name = "n3"});
    });
    const auto prepare_recount = [](Scenario& scenario) -> Scenario::Action {
      return [&] { scenario.cluster.expire_other_hosts(scenario.victim_host); };
    };
    is_stopped = scenario.run_victim(prepare_recount, access_index,
                                     [&] { scenario.victim_host.process.pause(); });
    for (Host& host : scenario.cluster.get_hosts()) {
      host.process.resume();
      scenario.cluster.run_fibers();
    }
    scenario.execute_checked(scenario.survivor,
                             make_operation(kUnlink, scenario.first_directory, "n3"));
    scenario.execute_checked(scenario.survivor, make_operation(kGetAttributes, file));
    const Result<Statistics> result = scenario.finish_scenario();
    ASSERT_TRUE(result) << "access " << access_index << ": " << describe_error(result.error());
  }
}

TEST_P(RaceTest, RenameAndCacheTreeCreation) {
  for (const char* name : {"n0", "n7"}) {
    explore_directory_race(
        [&](Scenario& scenario) {
          return make_rename(kRootInode, name, scenario.empty_directory, "n3");
        },
        make_cache_tree_creation);
  }
}

// The directory moves from one that the creation has not listed into one that it has.
TEST_P(RaceTest, CacheTreeCreationAndMoveBehindIt) {
  explore_race(
      [](Scenario& scenario) {
        scenario.execute_checked(scenario.victim,
                                 make_operation(kMakeDirectory, scenario.empty_directory, "n3"));
        return scenario.make_victim_action(make_cache_tree_creation(scenario));
      },
      [](Scenario& scenario) {
        scenario.survivor.execute(
            make_rename(scenario.empty_directory, "n3", scenario.first_directory, "n3"));
      });
}

TEST_P(RaceTest, ChangeOfContentAndRenameIntoCacheTree) {
  for (const OperationKind kind : {kWrite, kPunchHole, kAllocate, kSetAttributes, kOpen}) {
    explore_race(
        [&](Scenario& scenario) {
          scenario.execute_checked(scenario.survivor, make_cache_tree_creation(scenario));
          return scenario.make_victim_action(
              {.kind = kind,
               .inode = scenario.file,
               .handle = kind == kOpen ? kNoHandle : scenario.file_handle,
               .flags = O_RDWR | O_TRUNC,
               .offset = Scenario::kFileSize - 50,
               .payload = Scenario::kSmallPayload,
               .update = {.size = 50}});
        },
        [](Scenario& scenario) {
          scenario.execute_checked(scenario.survivor, make_rename(scenario.first_directory, "n0",
                                                                  scenario.first_directory, "n3"));
        });
  }
}

// The host of the unnamed file has expired, and publishes it while the other one reclaims it.
TEST_P(RaceTest, ReclamationAndPublication) {
  OperationId handle = kNoHandle;
  std::set<int> errors;
  explore_race(
      [&](Scenario& scenario) {
        handle = scenario.create_unnamed_file(scenario.survivor);
        scenario.cluster.expire_other_hosts(scenario.victim_host);
        return [&] { scenario.cluster.reclaim_space(scenario.victim_host); };
      },
      [&](Scenario& scenario) {
        errors.insert(
            scenario.survivor.execute(make_publication(handle, scenario.first_directory, "n3"))
                .outcome.error);
      });
  EXPECT_EQ(errors, (std::set{0, ESTALE})) << "each host must win at some access";
}

POOLFS_INSTANTIATE_RACE_TEST(RaceTest);

}  // namespace
}  // namespace poolfs::simulation
