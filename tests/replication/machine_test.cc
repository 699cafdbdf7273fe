// `poolfs machine`.
#include <fmt/format.h>

#include <fstream>
#include <future>

#include "common/bits.h"
#include "machine_fixture.h"
#include "tools/replicas/change_lock.h"
#include "tools/replicas/replica_service.h"

namespace poolfs::test {
namespace {

TEST_F(MachineTest, PoolGoesFromFourToEightToSixMachinesWithTwoCopiesThroughout) {
  start_pool(4, 4);
  Workload workload(url_);
  EXPECT_THAT(change_pool("add", {4, 5, 6, 7}), HasSubstr("moved a replica of partition"));
  expect_machines({0, 1, 2, 3, 4, 5, 6, 7});
  EXPECT_THAT(change_pool("remove", {0, 5}), HasSubstr("can be stopped"));
  for (const size_t index : {0, 5}) {
    EXPECT_EQ(machines_[index].list_files(), "pool.machines\n");
    machines_[index].destroy_machine();
  }
  expect_machines({1, 2, 3, 4, 6, 7});
  // A replica that continues with one copy counts a failover.
  for (const MemberReport& member : fetch_member_reports(REQUIRE(parse_pool_url(url_)), key_)) {
    for (const ReplicaReport& replica : member.replicas)
      EXPECT_EQ(REQUIRE(replica.status).failover_count, 0) << replica.address;
  }
  EXPECT_THAT(change_pool("remove", {0, 5}), testing::Not(HasSubstr("moved")));
  expect_files(url_, workload.finish_workload());
}

TEST_F(MachineTest, UnchangedCommandsRestartEveryMachine) {
  start_pool(3, 1);
  Workload workload(url_);
  change_pool("add", {3});
  for (size_t index = 0; index < machines_.size(); ++index) {
    machines_[index].destroy_machine();
    workload.wait_for_progress();
    start_machine(index);
    wait_until_redundant();
  }
  const uint64_t file_count = workload.finish_workload();
  for (Machine& machine : machines_) machine.server.stop_process(SIGTERM);
  for (size_t index = machines_.size(); index-- > 0;) start_machine(index);
  wait_until_redundant();
  expect_machines({0, 1, 2, 3});
  expect_files(url_, file_count);
}

TEST_F(MachineTest, LostMachineIsRemovedAndChangesNothingWhenItReturns) {
  start_pool(4, 0);
  Workload workload(url_);
  machines_[1].server.stop_process(SIGKILL);
  change_pool("remove", {1});
  const MachineTable table = load_table();
  for (const bool has_files : {true, false}) {
    if (!has_files) machines_[1].destroy_machine();
    start_machine(1);
    machines_[1].server.wait_for_message("has no replica");
    if (has_files) machines_[1].server.wait_for_message("is outdated");
    expect_machines({0, 2, 3});
    EXPECT_EQ(load_table(), table);
  }
  change_pool("add", {1});
  expect_machines({0, 1, 2, 3});
  expect_files(url_, workload.finish_workload());
}

TEST_F(MachineTest, LostMachineOfThreeIsReplaced) {
  start_pool(3, 1);
  Workload workload(url_);
  machines_[0].destroy_machine();
  std::vector<std::string> arguments = make_command("remove", {0});
  arguments.push_back("--add=" + machines_[3].address);
  run_poolfs_checked(arguments);
  expect_machines({1, 2, 3});
  expect_files(url_, workload.finish_workload());
}

TEST_F(MachineTest, RepeatedCommandCompletesAKilledOne) {
  start_pool(3, 2);
  Workload workload(url_);
  std::vector<std::string> arguments = make_command("add", {3, 4});
  arguments.insert(arguments.begin(), get_poolfs_binary());
  const auto command = REQUIRE(ChildProcess::spawn(arguments));
  machines_[3].server.wait_for_message("is now joining");
  command->send_signal(SIGKILL);
  change_pool("add", {3, 4});
  expect_machines({0, 1, 2, 3, 4});
  expect_files(url_, workload.finish_workload());
}

// The parameter is the lost machine: the source, the one whose replica stays, or the target.
class InterruptedMoveTest : public MachineTest, public testing::WithParamInterface<size_t> {};

TEST_P(InterruptedMoveTest, RemovalOfALostMachineEndsTheMove) {
  start_pool(3, 1);
  Workload workload(url_);
  const size_t lost_index = GetParam();
  const ReplicaMove move{.target_machine = machines_[3].address};
  machines_[lost_index].destroy_machine();
  publish_move(move);
  workload.wait_for_progress();
  change_pool("remove", {lost_index});
  std::vector<size_t> indices = {0, 1, 2, 3};
  std::erase(indices, lost_index);
  expect_machines(indices);
  expect_files(url_, workload.finish_workload());
}

INSTANTIATE_TEST_SUITE_P(, InterruptedMoveTest, testing::Values(0, 1, 3),
                         testing::PrintToStringParamName());

// Partition 0 moves from machine 0 or 1, the parameter, to machine 3. Machine 2 is its arbiter.
class LostArbiterMachineTest : public MachineTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(LostArbiterMachineTest, RemovalOfTheOnlyArbiterEndsTheMove) {
  start_pool(3, 1);
  Workload workload(url_);
  const MemberAddresses member = load_table().partitions[0].list_addresses();
  machines_[2].destroy_machine();
  // Without a valid ticket, a primary that is the source cannot hand over its role.
  ASSERT_TRUE(wait_until([&] {
    const MemberReport report = fetch_member_report(member, key_);
    return report.find_primary() != nullptr && report.find_primary()->has_valid_ticket == 0;
  }));
  publish_move({.replica_index = GetParam(), .target_machine = machines_[3].address});
  workload.wait_for_progress();
  change_pool("remove", {2});
  expect_machines({0, 1, 3});
  EXPECT_EQ(load_table().partitions[0].replicas[GetParam()].machine, machines_[3].address);
  expect_files(url_, workload.finish_workload());
}

INSTANTIATE_TEST_SUITE_P(, LostArbiterMachineTest, testing::Values(0, 1),
                         testing::PrintToStringParamName());

TEST_F(MachineTest, MachineThatListsItselfWaitsUntilItIsAdded) {
  start_pool(3, 0);
  listed_addresses_.push_back(machines_.emplace_back().address);
  start_machine(3);
  machines_[3].server.wait_for_message("waits for `poolfs machine add`");
  EXPECT_EQ(machines_[3].list_files(), "");
  change_pool("add", {3});
  expect_machines({0, 1, 2, 3});
}

TEST_F(MachineTest, RefusalsNameTheCauseAndChangeNothing) {
  start_pool(3, 4);
  expect_refusal(make_command("add", {3, 4, 5, 6}), "7 machines, but has only 6 partitions");
  expect_refusal(make_command("remove", {2}), "would have 2 machines, and needs 3");
  expect_refusal(make_command("remove", {3}), "is no machine of the pool");
  machines_[4].server.stop_process(SIGKILL);
  expect_refusal(make_command("add", {3, 4}), "start `poolfs serve --machines` there first");
  machines_[2].server.stop_process(SIGKILL);
  expect_refusal(make_command("add", {3}), "start its server, or remove it");
  expect_refusal({"status", url_, "--wait-redundant", "--timeout=1ms"}, "has only one copy");
  expect_refusal({"machine", "list", "tcp://" + machines_[0].address}, "must list the machines");
}

TEST_F(MachineTest, MachineWithoutRoomIsRefused) {
  start_pool(3, 0);
  const Machine& machine = machines_.emplace_back();
  const auto server = REQUIRE(ChildProcess::spawn(
      {"unshare", "--mount", "--map-root-user", "sh", "-c",
       R"(mount -t tmpfs -o size=32M none $0 && exec "$@")", machine.directory.get_path(),
       get_poolfs_binary(), "serve", machine.directory.get_path() / "pool", "--threads=1",
       fmt::format("--machines={}", fmt::join(listed_addresses_, ",")),
       "--this-machine=" + machine.address}));
  ASSERT_TRUE(wait_until([&] { return server->read_standard_output().starts_with("listening"); }))
      << server->read_standard_error();
  expect_refusal(make_command("add", {3}), "has 32.0 MiB free, and needs");
}

TEST_F(MachineTest, FirstChangeRefusesAUrlInAnotherOrder) {
  start_pool(3, 1);
  const std::string url = format_member_url({listed_addresses_.rbegin(), listed_addresses_.rend()});
  expect_refusal({"machine", "list", url}, "in the order of `--machines`");
  expect_refusal({"machine", "add", url, machines_[3].address}, "in the order of `--machines`");
}

TEST_F(MachineTest, SecondOfTwoConcurrentRemovalsIsRefused) {
  start_pool(4, 0);
  auto future =
      std::async(std::launch::async, [&] { return run_poolfs(make_command("remove", {1})); });
  const std::array results = {run_poolfs(make_command("remove", {2})), future.get()};
  const size_t refused_index = results[0].exit_status == 0 ? 1 : 0;
  EXPECT_EQ(results[1 - refused_index].exit_status, 0);
  EXPECT_THAT(results[refused_index].standard_error, HasSubstr("would have 2 machines"));
  expect_machines({0, 2 - refused_index, 3});
}

using ChangeLockTest = MachineTest;

TEST_F(ChangeLockTest, SilentMachineGrantsNoLease) {
  start_pool(3, 0);
  const std::vector<std::string> machines = load_table().list_machines();
  machines_[1].server.stop_process(SIGKILL);
  ChangeLock lock(machines, key_, [] {});
  EXPECT_OK(lock.confirm_leases({machines_[0].address, machines_[2].address}));
  const Result<void> result = lock.confirm_leases(machines);
  ASSERT_ERRNO(result, ECONNREFUSED);
  EXPECT_THAT(result.error().message, HasSubstr(machines_[1].address));
}

TEST_F(ChangeLockTest, CommandWaitsForTheNewOwnerOfAnExpiredLease) {
  start_pool(3, 0);
  ControlClient client(machines_[1].address, key_);
  const auto request_lease = [&](uint64_t command_id, uint64_t milliseconds) {
    const MachineMessage request{{.command_id = command_id, .lease_milliseconds = milliseconds}};
    return REQUIRE(send_machine_request(client, request)).command_id;
  };
  constexpr uint64_t kOtherId = 1;
  bool has_waited = false;
  const std::vector<std::string> machines = load_table().list_machines();
  ChangeLock lock(machines, key_, [&] {
    has_waited = true;
    request_lease(kOtherId, 0);
  });
  for (uint64_t owner_id = 0; owner_id != kOtherId; owner_id = request_lease(kOtherId, 3'600'000))
    request_lease(owner_id, 0);
  EXPECT_OK(lock.confirm_leases(machines));
  EXPECT_TRUE(has_waited);
}

TEST_F(MachineTest, WaitingMachineWithoutTheActiveLevelIsRefused) {
  start_pool(3, 1);
  setenv("POOLFS_TEST_HIGHEST_LEVEL", std::to_string(kHighestLevel + 1).c_str(), 1);
  for (const size_t index : {0, 1, 2}) {
    machines_[index].server.stop_process(SIGTERM);
    start_machine(index);
    wait_until_redundant();
  }
  run_poolfs_checked({"upgrade", url_, "--activate"});
  expect_refusal(make_command("add", {3}), "but the pool's active level is");
  unsetenv("POOLFS_TEST_HIGHEST_LEVEL");
}

TEST_F(MachineTest, EmptyServerIgnoresTheTableOfAnotherPool) {
  start_pool(4, 0);
  change_pool("remove", {0});
  // Machine 0 now has the stored table of a pool with other machines.
  MachineTable table =
      REQUIRE(make_initial_table({Machine().address, Machine().address, Machine().address}, 8));
  table.pool_id = 1;
  machines_[0].destroy_machine();
  std::ofstream(machines_[0].directory.get_path() / "pool.machines") << encode_machine_table(table);
  start_machine(0);
  machines_[1].destroy_machine();
  start_machine(1);
  ASSERT_TRUE(wait_until([&] { return fetch_reply(1).pool_id != 0; }));
  ASSERT_EQ(fetch_reply(1).pool_id, fetch_reply(2).pool_id);
  machines_[0].destroy_machine();
  wait_until_redundant();
}

TEST_F(MachineTest, RemovalReturnsAfterTheLastTicketOfTheMachineIsReplaced) {
  start_pool(5, 0);
  const MachineTable table = REQUIRE(change_machines(
      REQUIRE(parse_pool_url(url_)), key_, {.removed_machines = {machines_[0].address}},
      {[](const std::string&) {}, [](const std::string&) {}}));
  machines_[0].server.send_signal(SIGKILL);
  // Every earlier table has machine 0 as an arbiter.
  for (const MemberReport& member : fetch_member_reports({table.list_members()}, key_)) {
    for (const auto& [address, status] : member.replicas) {
      if (status) {
        EXPECT_EQ(status->table_version, table.get_version()) << address;
      }
    }
  }
  machines_[3].server.stop_process(SIGKILL);
  for (const MemberAddresses& member : table.list_members()) {
    ASSERT_TRUE(wait_until([&] {
      const MemberReport report = fetch_member_report(member, key_);
      const ReplicaStatus* primary = report.find_primary();
      return primary != nullptr && (primary->backup_log_id == 0 || report.get_copy_count() == 2);
    })) << member[0];
  }
}

// A server whose file system is full could not write it.
TEST_F(MachineTest, RestartDoesNotRewriteAnUnchangedTable) {
  start_pool(3, 1);
  change_pool("add", {3});
  const auto path = machines_[1].directory.get_path() / "pool.machines";
  const auto link_path = machines_[1].directory.get_path() / "link";
  machines_[1].server.stop_process(SIGTERM);
  create_hard_link(path, link_path);
  start_machine(1);
  EXPECT_TRUE(equivalent(path, link_path));
}

TEST_F(MachineTest, NewMachineWithAnotherSizeExitsBeforeItCanBeAdded) {
  start_pool(3, 0);
  const Machine& machine = machines_.emplace_back();
  expect_refusal({"serve", machine.directory.get_path() / "pool", "--size=256M", "--threads=1",
                  fmt::format("--machines={}", fmt::join(listed_addresses_, ",")),
                  "--this-machine=" + machine.address},
                 "--size cannot change an existing pool");
}

TEST_F(MachineTest, EmptyServerWithAnotherListRejoinsIfNoMachineAnswersAtItsStart) {
  start_pool(3, 1);
  change_pool("add", {3});
  machines_[2].destroy_machine();
  listed_addresses_.clear();
  for (const size_t index : {2, 0, 1, 3}) listed_addresses_.push_back(machines_[index].address);
  for (const size_t index : {0, 1, 3}) machines_[index].server.send_signal(SIGSTOP);
  start_machine(2);
  for (const size_t index : {0, 1, 3}) machines_[index].server.send_signal(SIGCONT);
  wait_until_redundant();
}

// The recorded table can make the peer of an assumed replica another port of its own server.
TEST(LeavingReplicaTest, IgnoresAWrongPeerWhileItHasNoFile) {
  const TemporaryDirectory directory;
  const std::string address = generate_loopback_address() + ":27468";
  ReplicaService service({.path = directory.get_path() / "pool",
                          .server = {.listen_address = address},
                          .peer_address = address,
                          .is_leaving = true},
                         derive_token_key(""));
  ASSERT_OK(service.restart_server());
  ASSERT_TRUE(wait_until([&] {
    bool has_peer = false;
    service.visit_server([&](MemoryServer& server) {
      has_peer = !server.get_replica()->list_responsive_peers().empty();
    });
    return has_peer;
  }));
  EXPECT_OK(service.maintain_replica());
}

MachineTable make_table(size_t machine_count) {
  std::vector<std::string> machines;
  while (machines.size() < machine_count) machines.push_back(fmt::format("m{}", machines.size()));
  MachineTable table = REQUIRE(make_initial_table(machines, 2 * machine_count));
  table.pool_id = 1;
  return table;
}

// Expects that no machine exceeds its share of the primaries, or that of the replicas by 2.
void apply_change(MachineTable& table, const MachineChange& change) {
  const std::vector<std::string> machines = change.list_final_machines(table);
  while (const std::optional<ReplicaMove> move = plan_next_move(table, change)) {
    begin_move(table, *move);
    finish_move(table.partitions[move->partition_index]);
  }
  EXPECT_EQ(table.list_machines(), machines);
  std::map<std::string, size_t> primary_counts;
  std::map<std::string, size_t> replica_counts;
  const size_t count = table.partitions.size();
  for (const PartitionAssignment& assignment : table.partitions) {
    const auto& [primary, backup] = assignment.replicas;
    EXPECT_NE(primary.machine, backup.machine);
    EXPECT_LE(++primary_counts[primary.machine], divide_up(count, machines.size()));
    for (const ReplicaSite& site : assignment.replicas)
      EXPECT_LE(++replica_counts[site.machine], divide_up(2 * count, machines.size()) + 1);
  }
}

TEST(MovePlanTest, MachinesGetEqualShares) {
  for (const size_t initial_count : {3, 4, 6, 8, 16}) {
    SCOPED_TRACE(initial_count);
    MachineTable table = make_table(initial_count);
    for (size_t index = 0; index < initial_count; ++index)
      apply_change(table, {.added_machines = {fmt::format("new{}:7468", index)}});
    for (size_t index = 0; index < initial_count; ++index)
      apply_change(table, {.removed_machines = {fmt::format("m{}:7468", index)}});
  }
}

TEST(MovePlanTest, MovingPartitionGetsNoSecondMove) {
  MachineTable table = make_table(3);
  const MachineChange change{.added_machines = {"new:7468"}, .removed_machines = {"m1:7468"}};
  begin_move(table, {0, 0, "other:7468"});
  const PartitionAssignment assignment = table.partitions[0];
  while (const std::optional<ReplicaMove> move = plan_next_move(table, change))
    begin_move(table, *move);
  EXPECT_EQ(table.partitions[0], assignment);
}

TEST(MachineTableTest, MergeKeepsTheMovesOfBothTablesInEitherOrder) {
  MachineTable first = make_table(3);
  MachineTable second = first;
  begin_move(first, {0, 0, "a:1"});
  begin_move(first, {1, 0, "a:1"});
  begin_move(second, {1, 1, "b:1"});
  begin_move(second, {2, 1, "b:1"});
  const MachineTable original = first;
  REQUIRE(first.merge_table(second));
  REQUIRE(second.merge_table(original));
  EXPECT_EQ(first, second);
  EXPECT_EQ(first.get_version(), 3);
  second.pool_id = 2;
  EXPECT_ERRNO(first.merge_table(second), EXDEV);
}

TEST(MachineTableTest, DecodingDetectsEveryChangedByte) {
  MachineTable table = make_table(3);
  begin_move(table, {0, 1, "a:1"});
  const std::string text = encode_machine_table(table);
  EXPECT_EQ(REQUIRE(decode_machine_table(text)), table);
  for (size_t index = 0; index < text.size(); ++index) {
    std::string damaged_text = text;
    damaged_text[index] ^= 1;
    EXPECT_ERRNO(decode_machine_table(damaged_text), EBADMSG);
    EXPECT_ERRNO(decode_machine_table(text.substr(0, index)), EBADMSG);
  }
}

}  // namespace
}  // namespace poolfs::test
