// Races of the calls that resolve a whole path, which a remote host does by dependent reads, and of
// name leases.
#include <sys/stat.h>

#include <set>

#include "simulation/race_fixture.h"
#include "simulation/test_scale.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

class PathRaceTest : public RaceFixture {
 protected:
  // The survivor publishes a file before the race, so the victim has no hint for it. The victim's
  // second call shows whether its first one has left a wrong hint or wrong content in a cache.
  void explore_path_race(OperationKind kind, const std::function<void(Scenario&)>& interfere) {
    explore_race(
        [&](Scenario& scenario) {
          scenario.execute_checked(scenario.victim,
                                   make_operation(kCreateCacheTree, scenario.second_directory));
          file_ = publish_file(scenario, 1);
          change_mode(scenario, 5);
          return [this, &scenario, kind] {
            const OperationId id =
                scenario.victim.execute(make_path_operation(kind, {"n7", name_})).id;
            if (scenario.victim.get_handles().contains(id)) {
              scenario.victim.execute(make_transfer(kRead, id, 0, Scenario::kSmallPayload));
            }
            scenario.victim_host.process.call_before_access(0, nullptr);
            scenario.victim.execute(make_path_operation(kReadPath, {"n7", name_}));
          };
        },
        interfere, kSamplingPeriod);
  }

  InodeNumber publish_file(Scenario& scenario, uint32_t source_offset) const {
    Operation publication = make_operation(kPublishFile, scenario.second_directory, name_);
    publication.payload = {source_offset, Scenario::kSmallPayload.length};
    return scenario.execute_checked(scenario.survivor, publication).outcome.attributes.inode;
  }

  void change_mode(Scenario& scenario, uint32_t change_count) const {
    for (uint32_t mode = 1; mode <= change_count; ++mode) {
      scenario.execute_checked(scenario.survivor, make_update(file_, {.mode = mode}));
    }
  }

  std::string name_ = "n4";
  InodeNumber file_{};
};

// The second chmod reuses the record's unit, so the slot has its old value again. With some of the
// names, a fingerprint collision ends the dependent reads before that record.
TEST_P(PathRaceTest, LookupAndReuseOfTheInodeRecord) {
  for (const char* name : {"n4", "n5"}) {
    name_ = name;
    explore_path_race(kStatPath, [&](Scenario& scenario) { change_mode(scenario, 2); });
  }
}

TEST_P(PathRaceTest, FetchAndReuseOfTheContent) {
  for (const OperationKind kind : {kOpenPath, kReadPath}) {
    explore_path_race(kind, [this](Scenario& scenario) {
      for (const uint32_t source_offset : {2, 3}) {
        publish_file(scenario, source_offset);
        scenario.cluster.reclaim_space(scenario.survivor_host);
      }
    });
  }
}

// One thread stalls in the heartbeat that clears the deferred slots, while another opens a file.
TEST_P(PathRaceTest, OpenAndClearingOfDeferredSlots) {
  for (const int file_count : {1, 15}) {
    bool has_stalled = true;
    for (uint64_t access_index = 0; std::exchange(has_stalled, false); ++access_index) {
      Scenario scenario(GetParam());
      Process& process = scenario.victim_host.process;
      std::vector<OperationId> handles(file_count);
      for (OperationId& handle : handles) {
        handle = scenario.execute_checked(scenario.victim, make_operation(kOpen, scenario.file)).id;
      }
      for (const OperationId handle : handles) {
        scenario.victim.execute({.kind = kClose, .handle = handle, .is_release_deferred = true});
      }
      OperationId handle = kNoHandle;
      const auto stall_heartbeat = [&] {
        has_stalled = true;
        process.spawn_fiber([&] {
          handle =
              scenario
                  .execute_checked(scenario.victim, make_path_operation(kOpenPath, {"n6", "n1"}))
                  .id;
        });
        process.sleep_for(kTickInterval);
      };
      process.call_before_access(access_index, stall_heartbeat, AccessFilter::kMutation);
      process.spawn_fiber([&] {
        scenario.cluster.run_maintenance(scenario.victim_host);
        process.call_before_access(0, nullptr);
      });
      scenario.cluster.get_simulator().set_clock_frozen(false);
      scenario.cluster.run_fibers();
      if (scenario.victim.get_handles().contains(handle)) {
        scenario.execute_checked(scenario.survivor,
                                 make_operation(kUnlink, scenario.first_directory, "n1"));
        scenario.cluster.reclaim_space(scenario.survivor_host);
        scenario.execute_checked(scenario.victim,
                                 make_transfer(kRead, handle, 0, Scenario::kSmallPayload));
      }
      const Result<Statistics> result = scenario.finish_scenario();
      ASSERT_TRUE(result) << describe_error(result.error());
    }
  }
}

POOLFS_INSTANTIATE_RACE_TEST(PathRaceTest);

// The leased directory is n6/n2. Client::check_lease() checks each use of a lease.
class LeaseRaceTest : public RaceFixture {
 protected:
  static std::vector<Operation> list_changes(const ScenarioTree& tree) {
    return {make_operation(kRemoveDirectory, tree.first_directory, "n2"),
            make_rename(tree.first_directory, "n2", tree.first_directory, "n3"),
            make_update(tree.empty_directory, {.mode = 0700})};
  }

  static void apply_to_directory(Scenario& scenario, Client& client, OperationKind kind) {
    client.execute(make_operation(kind, scenario.empty_directory));
  }

  static void pin_directory(Scenario& scenario) {
    scenario.survivor.execute(make_operation(kPin, scenario.first_directory));
    apply_to_directory(scenario, scenario.survivor, kPin);
  }

  void request_lease(Scenario& scenario) {
    const auto start_time = scenario.survivor_host.process.get_monotonic_time();
    Operation lookup = make_operation(kLookup, scenario.first_directory, "n2");
    const Attributes attributes = scenario.survivor.execute(lookup).outcome.attributes;
    // A lease with the new mode has followed the change.
    if (attributes.name_lease != NameLease::kGranted || attributes.mode != (S_IFDIR | ACCESSPERMS))
      return;
    lookup.lease = attributes;
    leases_.emplace_back(lookup, start_time + kNameLeaseDuration);
  }

  // The victim makes each change after `prepare`. No lease may last beyond its return.
  void explore_lease_race(const std::function<void(Scenario&)>& prepare,
                          const std::function<void(Scenario&)>& interfere) {
    for (size_t index = 0; index < list_changes({}).size(); ++index) {
      size_t ended_lease_count = 0;
      explore_race(
          [&](Scenario& scenario) {
            leases_.clear();
            apply_to_directory(scenario, scenario.victim, kCreateCacheTree);
            prepare(scenario);
            return [&] {
              if (scenario.victim.execute(list_changes(scenario)[index]).outcome.error != 0) return;
              scenario.victim_host.process.call_before_access(0, nullptr);
              for (const auto& [lookup, end_time] : leases_) {
                EXPECT_GE(scenario.victim_host.process.get_monotonic_time(), end_time);
                EXPECT_EQ(scenario.victim.execute(lookup).outcome.error, ENOLINK);
                ++ended_lease_count;
              }
            };
          },
          interfere, kSamplingPeriod);
      EXPECT_GT(ended_lease_count, 0U);
    }
  }

  std::vector<std::pair<Operation, std::chrono::nanoseconds>> leases_;
};

TEST_P(LeaseRaceTest, ChangeAndFirstLease) {
  explore_lease_race([](Scenario&) {},
                     [&](Scenario& scenario) {
                       apply_to_directory(scenario, scenario.survivor, kEnableLeases);
                       request_lease(scenario);
                     });
}

// The victim's pause outlasts its suspension of the leases.
TEST_P(LeaseRaceTest, ChangeAndResumedLeases) {
  explore_lease_race(
      [&](Scenario& scenario) { apply_to_directory(scenario, scenario.victim, kEnableLeases); },
      [&](Scenario& scenario) {
        request_lease(scenario);
        scenario.survivor_host.process.sleep_for(std::chrono::seconds(12));
        scenario.cluster.run_maintenance(scenario.survivor_host);
        apply_to_directory(scenario, scenario.survivor, kEnableLeases);
        request_lease(scenario);
      });
}

// A pinned directory gets leases during the victim's drain too.
TEST_P(LeaseRaceTest, ChangeAndTemporaryPin) {
  explore_lease_race(
      [&](Scenario& scenario) { apply_to_directory(scenario, scenario.victim, kEnableLeases); },
      [&](Scenario& scenario) {
        pin_directory(scenario);
        request_lease(scenario);
        apply_to_directory(scenario, scenario.survivor, kUnpin);
      });
}

// These calls take several steps, so they bypass the model. A pinned child implies a pinned parent.
TEST_P(LeaseRaceTest, UnpinAndPinOfAChild) {
  std::set<bool> parent_states;
  const auto is_pinned = [](Scenario& scenario, InodeNumber directory) {
    return scenario.survivor_host.file_system->get_attributes({}, directory).value().is_pinned;
  };
  bool is_stopped = true;
  for (uint64_t access_index = 0; is_stopped; ++access_index) {
    Scenario scenario(GetParam());
    const auto unpin_parent = [&] {
      scenario.cluster.report_error(
          scenario.victim_host.file_system->unpin_directory({}, scenario.first_directory));
    };
    const auto pin_as_survivor = [&](InodeNumber directory) {
      scenario.run_as_survivor([&] {
        scenario.cluster.report_error(
            scenario.survivor_host.file_system->pin_directory({}, directory));
      });
    };
    pin_as_survivor(scenario.first_directory);
    is_stopped = scenario.run_victim([&](Scenario&) { return unpin_parent; }, access_index,
                                     [&] { scenario.victim_host.process.pause(); });
    pin_as_survivor(scenario.empty_directory);
    scenario.victim_host.process.resume();
    scenario.cluster.run_fibers();
    parent_states.insert(is_pinned(scenario, scenario.first_directory));
    ASSERT_EQ(is_pinned(scenario, scenario.first_directory),
              is_pinned(scenario, scenario.empty_directory))
        << access_index;
    unpin_parent();
    const Result<Statistics> result = scenario.finish_scenario();
    ASSERT_TRUE(result) << describe_error(result.error());
  }
  EXPECT_EQ(parent_states.size(), 2) << "each host must win at some access";
}

POOLFS_INSTANTIATE_RACE_TEST(LeaseRaceTest);

}  // namespace
}  // namespace poolfs::simulation
