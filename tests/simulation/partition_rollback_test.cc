// One member of a partitioned pool returns to an earlier state, during two renames. A
// new host has seen none of the lost batches. It must be refused, or find a consistent pool.
#include <gtest/gtest.h>

#include <set>

#include "admin/admin.h"
#include "fs/directory/placement.h"
#include "simulation/cluster/final_check.h"
#include "simulation/model/base_image.h"
#include "simulation/model/linearizability.h"
#include "simulation/scenario.h"
#include "simulation/test_scale.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {
namespace {

// Most accesses are within a batch, and differ little from their neighbours.
constexpr uint64_t kAccessStep = 5;

// Both renames write two partitions: a new host need not notice the loss of a change to only one.
// The first replaces a file, and the second reuses its descriptors.
Scenario::Preparation plan_renames(Scenario& scenario) {
  const auto get_partition = [&](InodeNumber directory, std::string_view name) {
    return hash_name_to_partition(scenario.cluster.get_layout(), directory, name);
  };
  const auto select_name = [&](InodeNumber directory, PartitionIndex other_partition) {
    size_t index = 1;
    while (get_partition(directory, get_test_name(index)) == other_partition) ++index;
    return get_test_name(index);
  };
  const std::string second_name =
      select_name(scenario.second_directory, get_partition(scenario.first_directory, "n1"));
  const std::string third_name =
      select_name(scenario.empty_directory, get_partition(scenario.second_directory, second_name));
  scenario.execute_checked(scenario.victim, make_rename(scenario.second_directory, "n0",
                                                        scenario.second_directory, second_name));
  const Scenario::Action first_rename = scenario.make_victim_action(
      make_rename(scenario.first_directory, "n1", scenario.second_directory, second_name));
  const Scenario::Action second_rename = scenario.make_victim_action(
      make_rename(scenario.second_directory, second_name, scenario.empty_directory, third_name));
  return [=](Scenario&) {
    return [=] {
      first_rename();
      second_rename();
    };
  };
}

// With `loses_suffix`, the member loses what follows the pause, and otherwise what precedes it.
// Returns the outcomes of the joins.
std::set<bool> explore_rollbacks(uint32_t member_index, bool loses_suffix) {
  std::set<bool> join_outcomes;
  bool is_stopped = true;
  for (uint64_t access_index = 0; is_stopped && !testing::Test::HasFailure();
       access_index += kAccessStep * kSamplingPeriod) {
    SCOPED_TRACE(fmt::format("member {}, access {}", member_index, access_index));
    Scenario scenario(true, 3, 1, 0, Scenario::kDefaultBucketCount, Partitioning::kDistributed);
    Cluster& cluster = scenario.cluster;
    SimulatedServer& server = cluster.get_simulator().get_servers()[member_index];
    Process& victim = scenario.victim_host.process;
    const Scenario::Preparation prepare_renames = plan_renames(scenario);
    std::vector<std::byte> copy = server.copy_member();
    is_stopped = false;
    scenario.run_victim(prepare_renames, access_index, [&] {
      is_stopped = true;
      if (loses_suffix) {
        copy = server.copy_member();
      } else {
        victim.pause();
      }
    });
    server.roll_back(copy);
    cluster.forget_words();
    // Makes the history record an EIO of the call as an unknown outcome.
    scenario.victim_host.was_fenced = true;

    Host& new_host = cluster.add_host();
    const bool has_joined = cluster.join_host(new_host).has_value();
    join_outcomes.insert(has_joined);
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

class PartitionRollbackTest : public testing::TestWithParam<bool> {};

TEST_P(PartitionRollbackTest, IsRefusedOrHarmless) {
  std::set<bool> join_outcomes;
  for (const uint32_t member_index : {0, 1, 2})
    join_outcomes.merge(explore_rollbacks(member_index, GetParam()));
  EXPECT_EQ(join_outcomes.size(), 2U);
}

INSTANTIATE_TEST_SUITE_P(Simulation, PartitionRollbackTest, testing::Bool());

// A confirmed change of only one partition is in no high-water mark yet. The parameter is the index
// of that partition, whose member loses the change.
class UnnoticedRollbackTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    handle_ = scenario_.execute_checked(scenario_.victim, make_create(directory_, old_name_)).id;
    scenario_.execute_checked(scenario_.victim, make_write(1));
  }

  Operation make_write(uint32_t source_offset) const {
    return make_transfer(OperationKind::kWrite, handle_, 0,
                         {.source_offset = source_offset, .length = 2 * kBlockSize});
  }

  // A new host must find the earlier state in a consistent pool, and the victim must refuse that.
  void check_loss(const Operation& change) {
    Cluster& cluster = scenario_.cluster;
    SimulatedServer& server = cluster.get_simulator().get_servers()[GetParam()];
    const std::string earlier_content = read_content(*scenario_.victim_host.file_system).value();
    const std::vector<std::byte> copy = server.copy_member();
    scenario_.execute_checked(scenario_.victim, change);
    EXPECT_NE(read_content(*scenario_.victim_host.file_system).value_or(""), earlier_content);
    server.roll_back(copy);
    cluster.forget_words();

    Host& new_host = cluster.add_host();
    ASSERT_OK(cluster.join_host(new_host));
    EXPECT_EQ(REQUIRE(read_content(*new_host.file_system)), earlier_content);
    EXPECT_ERRNO(new_host.file_system->lookup({}, directory_, new_name_), ENOENT);
    EXPECT_EQ(REQUIRE(check_pool(new_host.process.get_pool(), new_host.process)).errors,
              std::vector<std::string>{});
    EXPECT_ERRNO(read_content(*scenario_.victim_host.file_system), EIO);
    EXPECT_EQ(cluster.get_failure(), std::nullopt);
  }

  Scenario scenario_{true, 3, 1, 0, Scenario::kDefaultBucketCount, Partitioning::kDistributed};
  const InodeNumber directory_ = scenario_.empty_directory;
  size_t next_name_index_ = 0;
  const std::string old_name_ = select_name();
  const std::string new_name_ = select_name();
  OperationId handle_ = kNoHandle;

 private:
  std::string select_name() {
    while (true) {
      std::string name = get_test_name(next_name_index_++);
      if (hash_name_to_partition(scenario_.cluster.get_layout(), directory_, name) ==
          PartitionIndex{GetParam()}) {
        return name;
      }
    }
  }

  Result<std::string> read_content(FileSystem& host) const {
    std::string content(2 * kBlockSize, '\0');
    TRY(host.read_file({}, "n6/n2/" + old_name_, std::as_writable_bytes(std::span(content))));
    return content;
  }
};

TEST_P(UnnoticedRollbackTest, LostRenameLeavesAConsistentPool) {
  check_loss(make_rename(directory_, old_name_, directory_, new_name_));
}

TEST_P(UnnoticedRollbackTest, LostWriteLeavesAConsistentPool) { check_loss(make_write(2)); }

INSTANTIATE_TEST_SUITE_P(Simulation, UnnoticedRollbackTest, testing::Range(0U, 3U));

}  // namespace
}  // namespace poolfs::simulation
