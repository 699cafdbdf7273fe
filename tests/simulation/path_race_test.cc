// Races of the calls that resolve a whole path, which a remote host does by dependent reads.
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
            // A path's last name bypasses the cache, but a call by inode number does not.
            if (kind == kStatPath) scenario.victim.execute(make_operation(kGetAttributes, file_));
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

}  // namespace
}  // namespace poolfs::simulation
