// Pauses a host at every access of a transfer on a partitioned pool, and injects one fault
// meanwhile.
#include <gtest/gtest.h>

#include <set>

#include "fs/directory/placement.h"
#include "simulation/cluster/final_check.h"
#include "simulation/model/base_image.h"
#include "simulation/model/linearizability.h"
#include "simulation/scenario.h"
#include "simulation/test_scale.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

constexpr uint32_t kMemberCount = 3;

// Names, inodes and blocks are on different members.
Scenario make_scenario() {
  return Scenario(true, 3, 1, 0, Scenario::kDefaultBucketCount, Partitioning::kRandom);
}

Scenario::Action prepare_write(Scenario& scenario) {
  return scenario.make_victim_action(make_transfer(kWrite, scenario.file_handle, 50,
                                                   {.source_offset = 2, .length = 5 * kBlockSize}));
}

Scenario::Action prepare_read(Scenario& scenario) {
  return scenario.make_victim_action(
      make_transfer(kRead, scenario.file_handle, 0, {.length = Scenario::kFileSize}));
}

void create_cache_tree(Scenario& scenario) {
  scenario.execute_checked(scenario.victim,
                           make_operation(kCreateCacheTree, scenario.empty_directory));
}

Operation make_object_publication(const Scenario& scenario) {
  return {.kind = kPublishFile,
          .inode = scenario.empty_directory,
          .name = "n0",
          .payload = {.source_offset = 2, .length = 5 * kBlockSize}};
}

Scenario::Action prepare_publication(Scenario& scenario) {
  return scenario.make_victim_action(make_object_publication(scenario));
}

// The victim has never seen the object, so it uses dependent reads.
Scenario::Action prepare_first_read(Scenario& scenario) {
  scenario.execute_checked(scenario.survivor, make_object_publication(scenario));
  return scenario.make_victim_action(make_path_operation(kReadPath, {"n6", "n2", "n0"}));
}

// Gives every block of the victim's file, and every other free block, new content.
void reuse_blocks(Scenario& scenario) {
  read_tree(scenario.survivor, kRootInode);
  scenario.execute_checked(scenario.survivor, make_update(scenario.file, {.size = 0}));
  scenario.cluster.reclaim_space(scenario.survivor_host);
  fill_data_heap(scenario.survivor);
}

void explore_pause_points(const Scenario::Preparation& prepare,
                          const std::function<void(Scenario&)>& inject_fault) {
  uint64_t access_index = 0;
  for (bool is_stopped = true; is_stopped; access_index += kSamplingPeriod) {
    Scenario scenario = make_scenario();
    create_cache_tree(scenario);
    scenario.cluster.get_simulator().set_clock_frozen(false);
    is_stopped =
        scenario.run_victim(prepare, access_index, [&] { scenario.victim_host.process.pause(); });
    scenario.run_as_survivor([&] {
      inject_fault(scenario);
      reuse_blocks(scenario);
    });
    ASSERT_OK(scenario.finish_scenario()) << "pause before access " << access_index;
  }
  EXPECT_GT(access_index, 10U);
}

TEST(MemberRaceTest, FirstReadUsesDependentReads) {
  Scenario scenario = make_scenario();
  create_cache_tree(scenario);
  const Scenario::Action read_object = prepare_first_read(scenario);
  const uint64_t initial_count = scenario.cluster.get_simulator().get_dependent_read_count();
  read_object();
  EXPECT_GT(scenario.cluster.get_simulator().get_dependent_read_count(), initial_count);
  EXPECT_OK(scenario.finish_scenario());
}

TEST(MemberRaceTest, ReadAndReuseOfItsBlocks) {
  explore_pause_points(prepare_read, [](Scenario&) {});
}

TEST(MemberRaceTest, FirstReadAndReuseOfItsBlocks) {
  const auto prepare_single_block_read = [](Scenario& scenario) {
    Operation publication = make_object_publication(scenario);
    publication.payload.length = kBlockSize;
    for (const char* name : {"n0", "n1"}) {
      publication.name = name;
      scenario.execute_checked(scenario.survivor, publication);
    }
    scenario.execute_checked(scenario.victim, make_operation(kGetAttributes, kRootInode));
    return [&scenario] {
      for (const char* name : {"n0", "n1"}) {
        scenario.victim.execute(make_path_operation(kReadPath, {"n6", "n2", name}));
      }
    };
  };
  explore_pause_points(prepare_single_block_read, [](Scenario& scenario) {
    remove_tree(scenario.cluster, scenario.survivor, scenario.empty_directory);
  });
}

TEST(MemberRaceTest, WriteOfAKilledHost) {
  explore_pause_points(prepare_write, [](Scenario& scenario) {
    scenario.cluster.crash_host(scenario.victim_host, CrashKind::kKill);
    scenario.cluster.fence_records(nullptr, scenario.survivor_host.process);
  });
}

TEST(MemberRaceTest, WriteOfAFencedHost) {
  explore_pause_points(prepare_write, [](Scenario& scenario) {
    scenario.cluster.fence_records(&scenario.victim_host.process, scenario.survivor_host.process);
  });
}

class MemberFaultTest : public testing::TestWithParam<uint32_t> {
 protected:
  static SimulatedServer& get_server(Scenario& scenario) {
    return scenario.cluster.get_simulator().get_servers()[GetParam()];
  }

  static void explore_transfers(const std::function<void(SimulatedServer&)>& inject_fault) {
    for (const auto prepare :
         {prepare_write, prepare_read, prepare_publication, prepare_first_read}) {
      explore_pause_points(prepare,
                           [&](Scenario& scenario) { inject_fault(get_server(scenario)); });
    }
  }

  // Its name is on the member under test.
  static Operation make_publication_on_member(const Scenario& scenario) {
    Operation publication = make_object_publication(scenario);
    for (size_t index = 1; hash_name_to_partition(scenario.cluster.get_layout(), publication.inode,
                                                  publication.name) != PartitionIndex{GetParam()};
         ++index) {
      publication.name = get_test_name(index);
    }
    return publication;
  }
  // Gives that name an inode on another member. So a commit that replaces it writes both members,
  // and raises a high-water mark. The victim has never seen the name.
  static void publish_inode_on_other_member(Scenario& scenario) {
    const Operation publication = make_publication_on_member(scenario);
    InodeNumber inode{};
    do {
      scenario.execute_checked(scenario.survivor, publication);
      inode = scenario
                  .execute_checked(scenario.survivor,
                                   make_operation(kLookup, publication.inode, publication.name))
                  .outcome.attributes.inode;
    } while (scenario.cluster.get_layout().get_home_partition(inode) == PartitionIndex{GetParam()});
  }
  static Scenario::Action prepare_publication_on_member(Scenario& scenario) {
    return scenario.make_victim_action(make_publication_on_member(scenario));
  }
  static Scenario::Action prepare_read_on_member(Scenario& scenario) {
    const Operation publication = make_publication_on_member(scenario);
    scenario.execute_checked(scenario.survivor, publication);
    return scenario.make_victim_action(
        make_path_operation(kReadPath, {"n6", "n2", publication.name}));
  }

  // The member returns to its state before `prepare`. A new host has seen none of the lost batches.
  // It must be refused, or else read correct bytes, also after the victim has resumed its call.
  // Returns the outcomes of its joins.
  static std::set<bool> explore_rollback_points(const Scenario::Preparation& prepare,
                                                const std::function<void(Scenario&)>& set_up = {}) {
    std::set<bool> join_outcomes;
    bool is_stopped = true;
    for (uint64_t access_index = 0; is_stopped && !HasFailure(); access_index += kSamplingPeriod) {
      SCOPED_TRACE(fmt::format("pause before access {}", access_index));
      Scenario scenario = make_scenario();
      create_cache_tree(scenario);
      if (set_up) set_up(scenario);
      Cluster& cluster = scenario.cluster;
      Process& victim = scenario.victim_host.process;
      const std::vector<std::byte> copy = get_server(scenario).copy_member();
      is_stopped = scenario.run_victim(prepare, access_index, [&] { victim.pause(); });
      get_server(scenario).roll_back(copy);
      // Makes the history record an EIO of the call as an unknown outcome.
      scenario.victim_host.was_fenced = true;

      Host& new_host = cluster.add_host();
      const bool has_joined = cluster.join_host(new_host).has_value();
      join_outcomes.insert(has_joined);
      EXPECT_TRUE(is_stopped || !has_joined) << "the loss of a completed write went unnoticed";
      victim.resume();
      cluster.run_fibers();
      if (has_joined) {
        Client client(cluster, new_host);
        read_tree(client, kRootInode);
      }
      EXPECT_EQ(cluster.get_failure(), std::nullopt);
      EXPECT_OK(check_linearizability(cluster.get_initial_state(), cluster.get_history()));
    }
    return join_outcomes;
  }
};

TEST_P(MemberFaultTest, Killed) { explore_transfers(&SimulatedServer::restart); }

TEST_P(MemberFaultTest, CutOff) { explore_transfers(&SimulatedServer::cut_off); }

TEST_P(MemberFaultTest, Paused) {
  explore_transfers(
      [](SimulatedServer& server) { server.pause_for(2 * kLeaseTicks * kTickInterval); });
}

TEST_P(MemberFaultTest, RolledBack) {
  EXPECT_EQ(explore_rollback_points(prepare_write).size(), 2U);
  EXPECT_EQ(
      explore_rollback_points(prepare_publication_on_member, publish_inode_on_other_member).size(),
      2U);
  EXPECT_EQ(explore_rollback_points(prepare_read_on_member, publish_inode_on_other_member),
            std::set{false});
}

INSTANTIATE_TEST_SUITE_P(Simulation, MemberFaultTest, testing::Range(0U, kMemberCount));

}  // namespace
}  // namespace poolfs::simulation
