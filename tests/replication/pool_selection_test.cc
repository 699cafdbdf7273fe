#include "pool/remote/replicas/pool_selection.h"

#include <gtest/gtest.h>

#include "support/result_assertions.h"
#include "tools/replicas/move_plan.h"

namespace poolfs::test {
namespace {

using Machines = std::vector<std::string>;
using Replies = std::vector<Result<MachineMessage>>;

constexpr uint64_t kOwnId = 1;
constexpr uint64_t kOtherId = 2;
const Machines kUrlMachines = {"a", "b", "c"};

std::string get_name(const std::string& machine) {
  return REQUIRE(get_replica_address(machine, 0));
}

MachineTable make_table(const Machines& machines) {
  return REQUIRE(make_initial_table(machines, 2 * machines.size()));
}

// Replaces the first machine of each pair by the second. An empty first one only adds the second.
MachineTable make_changed_table(uint64_t pool_id, const Machines& machines,
                                const std::vector<std::pair<std::string, std::string>>& changes) {
  MachineTable table = make_table(machines);
  table.pool_id = pool_id;
  for (const auto& [removed_machine, added_machine] : changes) {
    MachineChange change{.added_machines = {get_name(added_machine)}};
    if (!removed_machine.empty()) change.removed_machines = {get_name(removed_machine)};
    while (const std::optional<ReplicaMove> move = plan_next_move(table, change)) {
      begin_move(table, *move);
      finish_move(table.partitions[move->partition_index]);
    }
  }
  return table;
}

MachineMessage make_reply(uint64_t pool_id, const std::string& machine, MachineTable table) {
  return {{.pool_id = pool_id}, get_name(machine), std::move(table)};
}

Result<MachineMessage> make_timeout() { return make_error(ETIMEDOUT); }

TEST(PoolSelectionTest, OneMachineOfAnUnchangedPoolIsConclusive) {
  const Replies replies = {make_timeout(), make_reply(kOwnId, "b", make_table(kUrlMachines)),
                           make_timeout()};
  const SelectedPool pool = REQUIRE(select_pool(kUrlMachines, replies));
  EXPECT_EQ(pool.pool_id, kOwnId);
  EXPECT_TRUE(pool.has_all_machines);
  EXPECT_FALSE(pool.table.is_recorded());
}

TEST(PoolSelectionTest, RemovedMachinesCountForThePoolThatHasRemovedThem) {
  const MachineTable own_table = make_changed_table(kOwnId, kUrlMachines, {{"b", "d"}, {"c", "e"}});
  const MachineTable other_table = make_table({"b", "c", "x"});
  const Replies replies = {make_reply(kOwnId, "a", own_table),
                           make_reply(kOtherId, "b", other_table),
                           make_reply(kOtherId, "c", other_table)};
  EXPECT_EQ(REQUIRE(select_pool(kUrlMachines, replies)).table, own_table);
  // The caller must then wait for the first machine.
  const Replies early_replies = {make_timeout(), replies[1], replies[2]};
  EXPECT_FALSE(REQUIRE(select_pool(kUrlMachines, early_replies)).has_all_machines);
}

TEST(PoolSelectionTest, PoolThatOneListedMachineHasJoinedIsRefusedWhileAnotherIsSilent) {
  for (const MachineTable& table :
       {make_changed_table(kOtherId, {"x", "y", "z"}, {{"", "b"}}), make_table({"b", "x", "y"})}) {
    for (const int code : {ETIMEDOUT, ECONNREFUSED}) {
      const Replies replies = {make_error(code), make_reply(kOtherId, "b", table),
                               make_error(ECONNREFUSED)};
      EXPECT_ERRNO(select_pool(kUrlMachines, replies), EXDEV);
    }
  }
}

TEST(PoolSelectionTest, LastInitialMachineSufficesAfterAnyNumberOfReplacements) {
  const MachineTable table = make_changed_table(
      kOwnId, kUrlMachines, {{"b", "d"}, {"c", "e"}, {"d", "f"}, {"e", "g"}, {"f", "h"}});
  const Replies replies = {make_reply(kOwnId, "a", table), make_timeout(), make_timeout()};
  EXPECT_EQ(REQUIRE(select_pool(kUrlMachines, replies)).table, table);
}

TEST(PoolSelectionTest, TieIsRefused) {
  const Replies replies = {make_reply(kOwnId, "a", make_table({"a", "d", "e"})),
                           make_reply(kOtherId, "b", make_table({"x", "b", "y"})), make_timeout()};
  EXPECT_ERRNO(select_pool(kUrlMachines, replies), EXDEV);
}

}  // namespace
}  // namespace poolfs::test
