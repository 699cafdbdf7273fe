// Sequences that neither a sweep nor a few hundred seeds reach.
#include <gtest/gtest.h>

#include "pool/partitioned/member_connection.h"
#include "replication_simulation/simulator/recovery_checks.h"

namespace poolfs::replication_simulation {
namespace {

class ReplicaRaceTest : public testing::Test {
 protected:
  void SetUp() override {
    expect_success(cluster_.wait_for_redundancy().map([](auto) {}));
  }

  static void expect_success(const Result<void>& result) {
    EXPECT_TRUE(result) << describe_error(result.error());
  }

  Fault inject_fault(std::string_view kind_name, ServerMachine& machine,
                     const FileContent& old_file = {}) {
    return {cluster_, get_fault_kind(kind_name), machine, old_file};
  }

  void wait_for_role(ServerMachine& machine, ReplicaRole role) {
    expect_success(cluster_.run_until([&] { return machine.get_status()->role == role; }, 2s,
                                      get_role_name(role)));
  }

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.replica.max_backlog_size = 1;
    return options;
  }

  Cluster cluster_{0, make_options(), {}};
  ServerMachine& primary_ = cluster_.get_machines().at("server0");
  ServerMachine& backup_ = cluster_.get_machines().at("server1");
};

TEST_F(ReplicaRaceTest, RestartedPrimaryConfirmsNothingThatItsOldFileCouldUndo) {
  primary_.stop_process();
  const FileContent old_file = primary_.get_file();
  inject_fault("kill", backup_).repair_machine();
  primary_.start_process();
  wait_for_role(primary_, ReplicaRole::kPrimary);
  Fault crash = inject_fault("crash", backup_);
  expect_success(cluster_.run_for(kLongFaultDuration));
  inject_fault("old-file", primary_, old_file).repair_machine();
  crash.repair_machine();
  expect_success(check_final_failover(cluster_));
}

TEST_F(ReplicaRaceTest, FailedResumptionsKeepTheBatchHistory) {
  expect_success(cluster_.wait_for_service(kMaxFailoverTime));
  inject_fault("kill", primary_).repair_machine();
  inject_fault("kill", backup_).repair_machine();
  for (size_t count = 0; count < kBatchHistoryRunCount; ++count) {
    wait_for_role(primary_, ReplicaRole::kPrimary);
    inject_fault("kill", backup_).repair_machine();
    wait_for_role(primary_, ReplicaRole::kUnassigned);
  }
  expect_success(check_final_failover(cluster_));
}

TEST_F(ReplicaRaceTest, RestartPrefersTheFileWithAMatchingChecksum) {
  // A kill inside a batch leaves no checksum.
  for (const bool has_checksum : {true, false}) {
    const Result<RedundantPair> pair = check_recovery(cluster_);
    ASSERT_TRUE(pair);
    pair->primary->stop_process();
    pair->backup->stop_process();
    FileContent content = pair->primary->get_file();
    const auto covered_words = std::span(content).subspan(kMemberHeaderSize / sizeof(Word));
    std::ranges::fill(covered_words.first(covered_words.size() - 1), Word{1, 1});
    if (!has_checksum) content[to_integer(get_high_water_mark_address(0)) / sizeof(Word)] = {};
    pair->primary->replace_file(content);
    pair->primary->start_process();
    pair->backup->start_process();
    wait_for_role(*pair->backup, ReplicaRole::kPrimary);
  }
  expect_success(check_final_failover(cluster_));
}

TEST_F(ReplicaRaceTest, TargetWithoutATicketLacksNoConfirmedWriteOnceItsCopyHasEnded) {
  Fault arbiter_fault = inject_fault("kill", cluster_.get_machines().at("arbiter0"));
  inject_fault("kill", backup_).repair_machine();
  expect_success(cluster_.run_for(1s));
  expect_success(cluster_.wait_for_service(kMaxFailoverTime));
  ASSERT_EQ(backup_.get_status()->role, ReplicaRole::kJoining);
  Fault partition = inject_fault("cut-replicas", backup_);
  expect_success(cluster_.run_for(300ms));
  inject_fault("close-log", backup_);
  inject_fault("destroy", primary_).repair_machine();
  partition.repair_machine();
  arbiter_fault.repair_machine();
  expect_success(check_survival_of_file_loss(cluster_, cluster_.list_machines()));
}

TEST_F(ReplicaRaceTest, SolePrimaryJoinsNoLeavingReplicaButItsPartner) {
  const auto set_assignment = [](ServerMachine& machine, const char* peer_address,
                                 bool is_leaving) {
    machine.set_assignment(
        {.peer_address = peer_address, .table_version = 1, .is_leaving = is_leaving});
  };
  ServerMachine& third = cluster_.add_replica("server0");
  wait_for_role(third, ReplicaRole::kJoining);
  third.stop_process();
  set_assignment(primary_, "server1", false);
  set_assignment(backup_, "server0", true);
  set_assignment(third, "server0", true);
  expect_success(cluster_.run_for(kLongFaultDuration));
  backup_.stop_process();
  third.start_process();
  expect_success(cluster_.run_for(3s));
  EXPECT_EQ(third.get_status()->role, ReplicaRole::kUnassigned);
  backup_.start_process();
  wait_for_role(backup_, ReplicaRole::kBackup);
}

TEST_F(ReplicaRaceTest, SlowTargetOfAMoveBoundsItsBacklog) {
  ServerMachine& target = cluster_.add_replica("server0");
  wait_for_role(target, ReplicaRole::kJoining);
  Fault pause = inject_fault("pause", target);
  expect_success(cluster_.run_for(100ms));
  const Duration backlog_time = cluster_.get_network().get_time();
  expect_success(cluster_.run_for(200ms));
  for (const Host& host : cluster_.get_hosts()) {
    EXPECT_LT(host.get_last_success_time(), backlog_time);
  }
  pause.repair_machine();
  wait_for_role(target, ReplicaRole::kBackup);
}

TEST_F(ReplicaRaceTest, TargetOfAMoveLacksNoConfirmedWriteOnceItHasTheTicket) {
  ServerMachine& target = cluster_.add_replica("server0");
  wait_for_role(target, ReplicaRole::kBackup);
  inject_fault("cut-replicas", target);
  expect_success(cluster_.run_for(300ms));
  inject_fault("close-log", target);
  wait_for_role(target, ReplicaRole::kPrimary);
  inject_fault("destroy", primary_);
  expect_success(cluster_.wait_for_service(kMaxFailoverTime));
}

// The read-only host keeps both of its connections, while the other hosts write to the new primary.
TEST_F(ReplicaRaceTest, BackupThatTookOverConfirmsNoReadOfItsFormerPrimary) {
  for (int round = 0; round < 50; ++round) {
    expect_success(cluster_.run_for(2 * kSlowPollPeriod));
    const std::optional<RedundantPair> pair = cluster_.find_redundant_pair();
    ASSERT_TRUE(pair && !HasFailure());
    Fault partition = inject_fault("cut-replicas", *pair->primary);
    inject_fault("close-log", *pair->backup);
    expect_success(cluster_.run_for(kSlowPollPeriod + round * 5ms));
    partition.repair_machine();
  }
}

TEST_F(ReplicaRaceTest, MoveWaitsUntilHostsReachTheReplicaThatStays) {
  Fault partition = inject_fault("cut-hosts", backup_);
  ServerMachine& target = cluster_.add_replica(backup_.get_address());
  wait_for_role(backup_, ReplicaRole::kPrimary);
  // The join must not end before the role has returned.
  Fault pause = inject_fault("pause", target);
  wait_for_role(primary_, ReplicaRole::kPrimary);
  pause.repair_machine();
  const uint64_t state_id = primary_.get_status()->state_id;
  expect_success(cluster_.wait_for_service(kMaxFailoverTime));
  expect_success(cluster_.run_for(5s));
  EXPECT_EQ(primary_.get_status()->state_id, state_id);

  partition.repair_machine();
  expect_success(cluster_.run_for(5s));
  EXPECT_EQ(target.get_status()->role, ReplicaRole::kBackup);
  EXPECT_EQ(primary_.get_status()->role, ReplicaRole::kUnassigned);
}

TEST_F(ReplicaRaceTest, UnacknowledgedTicketDoesNotMakeThePrimarySole) {
  Fault partition = inject_fault("cut-replicas", primary_);
  inject_fault("kill", cluster_.get_machines().at("arbiter0")).repair_machine();
  expect_success(cluster_.run_for(2s));
  EXPECT_FALSE(primary_.get_status()->is_serving());
  partition.repair_machine();
  expect_success(check_final_failover(cluster_));
}

TEST_F(ReplicaRaceTest, CandidateThatAwaitsAHostDoesNotWithdraw) {
  expect_success(cluster_.wait_for_service(kMaxFailoverTime));
  for (Host& host : cluster_.get_hosts()) host.get_node().is_paused = true;
  inject_fault("cut-hosts", primary_);
  inject_fault("close-log", backup_);
  expect_success(cluster_.run_for(1s));
  for (Host& host : cluster_.get_hosts()) host.get_node().is_paused = false;
  cluster_.get_network().retry_blocked_events();
  expect_success(cluster_.wait_for_service(kMaxFailoverTime));
  EXPECT_EQ(primary_.get_status()->failover_count, 0);
}

TEST_F(ReplicaRaceTest, IdleMemberKeepsItsRoles) {
  for (Host& host : cluster_.get_hosts()) host.get_node().is_paused = true;
  const uint64_t state_id = primary_.get_status()->state_id;
  expect_success(cluster_.run_for(10s));
  EXPECT_EQ(primary_.get_status()->state_id, state_id);
}

// The old primary may retire before it has polled its successor in that role.
TEST(ReplicaMoveTest, HostsThatReachOnlyTheReplacedMachineFindTheNewOne) {
  const auto run_move = [](uint64_t seed) -> Result<void> {
    Cluster cluster(seed, {.has_preferred_primary = true}, {});
    const RedundantPair pair = TRY(cluster.wait_for_redundancy());
    const Fault partition(cluster, get_fault_kind("cut-hosts"), *pair.backup);
    cluster.add_replica(pair.backup->get_address());
    TRY(cluster.run_for(1s));
    return cluster.wait_for_service(kMaxFailoverTime);
  };
  for (uint64_t seed = 0; seed < 50; ++seed) EXPECT_TRUE(run_move(seed)) << seed;
}

// After a cut, the connection for a backup's requests can recover later than its log.
TEST(ReplicaHandoverTest, BackupWithoutAStatusOfItsPrimaryCausesNoFailover) {
  const auto run_catch_up = []() -> Result<uint16_t> {
    Cluster cluster(0, {.has_preferred_primary = true}, {});
    const RedundantPair pair = TRY(check_recovery(cluster));
    pair.primary->get_node().stalled_server = &pair.backup->get_node();
    Fault(cluster, get_fault_kind("kill"), *pair.primary).repair_machine();
    TRY(cluster.run_for(1s));
    pair.primary->get_node().stalled_server = nullptr;
    TRY(check_recovery(cluster));
    if (!pair.primary->get_status()->is_serving()) return make_error(EIO, "there was no handover");
    return pair.primary->get_status()->failover_count;
  };
  EXPECT_EQ(run_catch_up(), 0);
}

// Each flush exceeds the failover timeout.
TEST(ReplicaHandoverTest, SlowFlushesOfTheRecordsCauseNoFailover) {
  const auto run_move = []() -> Result<void> {
    Cluster cluster(0, {.has_preferred_primary = true, .is_durable = true}, {});
    const RedundantPair pair = TRY(check_recovery(cluster));
    for (ServerMachine* machine : {pair.primary, pair.backup}) machine->set_flush_time(600ms);
    ServerMachine& target = cluster.add_replica(pair.backup->get_address());
    const auto has_role = [&](ReplicaRole role) {
      return [&target, role] { return target.get_status()->role == role; };
    };
    TRY(cluster.run_until(has_role(ReplicaRole::kJoining), 10s, "the join"));
    target.set_flush_time(600ms);
    TRY(cluster.run_until(has_role(ReplicaRole::kPrimary), 20s, "the second handover"));
    TRY(cluster.wait_for_redundancy());
    TRY(cluster.wait_for_service(6s));
    for (const ServerMachine* machine : {pair.primary, pair.backup, &target}) {
      if (machine->get_status()->failover_count != 0)
        return make_error(EIO, "{} has had a failover", machine->get_address());
    }
    return {};
  };
  const Result<void> result = run_move();
  EXPECT_TRUE(result) << describe_error(result.error());
}

TEST_F(ReplicaRaceTest, ReplicaThatReachesOnlyTheArbiterLosesTheTicket) {
  for (int index = 0; index < 20; ++index) {
    const Result<RedundantPair> pair = check_recovery(cluster_);
    ASSERT_TRUE(pair);
    Node& isolated_node = (index % 2 == 0 ? pair->primary : pair->backup)->get_node();
    std::vector<Node*> nodes{&(index % 2 == 0 ? pair->backup : pair->primary)->get_node()};
    for (Host& host : cluster_.get_hosts()) nodes.push_back(&host.get_node());
    const auto set_cut_counts = [&](int count) {
      for (Node* node : nodes)
        node->cut_counts[&isolated_node] = isolated_node.cut_counts[node] = count;
      cluster_.get_network().retry_blocked_events();
    };
    set_cut_counts(1);
    expect_success(cluster_.wait_for_service(kMaxFailoverTime));
    set_cut_counts(0);
  }
}

}  // namespace
}  // namespace poolfs::replication_simulation
