// Rule 22: a replica that answers slowly is excluded, and returns after a probation.
#include <gtest/gtest.h>

#include "replication_simulation/simulator/recovery_checks.h"
#include "tools/replicas/exclusion_check.h"

namespace poolfs::replication_simulation {
namespace {

constexpr Duration kMaxExclusionTime = 5s;

// Pauses each of `machines` for `pause_time`, and lets it run for `run_time`, repeatedly.
Result<void> run_with_stalls(Cluster& cluster, const std::vector<ServerMachine*>& machines,
                             Duration duration, Duration pause_time = 200ms,
                             Duration run_time = 100ms) {
  const Duration period = pause_time + run_time;
  for (Duration time{}; time + period <= duration; time += period) {
    std::list<Fault> pauses;
    for (ServerMachine* machine : machines)
      pauses.emplace_back(cluster, get_fault_kind("pause"), *machine);
    TRY(cluster.run_for(pause_time));
    for (Fault& pause : pauses) pause.repair_machine();
    TRY(cluster.run_for(run_time));
  }
  return {};
}

Result<void> check_excluded(const ServerMachine& healthy_machine) {
  const ReplicaStatus status = *healthy_machine.get_status();
  if (status.is_serving() && status.partner_state == PartnerState::kExcluded &&
      status.backup_log_id == 0 && status.join_log_id == 0) {
    return {};
  }
  return make_error(EIO, "{} is {}, and has not excluded its partner",
                    healthy_machine.get_address(), get_role_name(status.role));
}

// Returns the time from the end of the stalls until the member is redundant again.
Result<Duration> run_exclusion(Cluster& cluster, ServerMachine& slow_machine,
                               ServerMachine& healthy_machine) {
  TRY(run_with_stalls(cluster, {&slow_machine}, kMaxExclusionTime));
  TRY(check_excluded(healthy_machine));
  const uint64_t state_id = slow_machine.get_status()->state_id;
  TRY(run_with_stalls(cluster, {&slow_machine}, 8s));
  TRY(check_excluded(healthy_machine));
  if (slow_machine.get_status()->state_id != state_id)
    return make_error(EIO, "a role has changed during the exclusion");
  const Duration start_time = cluster.get_network().get_time();
  TRY(cluster.run_until([&] { return healthy_machine.get_status()->backup_log_id != 0; }, 15s,
                        "the return of the excluded replica"));
  TRY(check_recovery(cluster));
  return cluster.get_network().get_time() - start_time;
}

// The parameter is the seed.
class SlowServerTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    const Result<RedundantPair> pair = cluster_.wait_for_redundancy();
    ASSERT_TRUE(pair);
    slow_machine_ = pair->primary;
    healthy_machine_ = pair->backup;
    if (GetParam() % 2 == 0) std::swap(slow_machine_, healthy_machine_);
    expect_success(cluster_.run_for(cluster_.get_network().choose_duration(1s)));
  }

  static void expect_success(const auto& result) {
    EXPECT_TRUE(result) << describe_error(result.error());
  }

  void expect_unchanged_roles(const std::vector<ServerMachine*>& stalled_machines) {
    const auto get_state_ids = [this] {
      return std::pair(slow_machine_->get_status()->state_id,
                       healthy_machine_->get_status()->state_id);
    };
    const auto state_ids = get_state_ids();
    expect_success(run_with_stalls(cluster_, stalled_machines, 2 * kMaxExclusionTime));
    EXPECT_EQ(get_state_ids(), state_ids);
    EXPECT_EQ(healthy_machine_->get_status()->partner_state, PartnerState::kSlow);
  }

  Cluster cluster_{GetParam(), {}, {}};
  ServerMachine* slow_machine_ = nullptr;
  ServerMachine* healthy_machine_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(, SlowServerTest, testing::Range<uint64_t>(0, 6));

TEST_P(SlowServerTest, SlowReplicaIsExcludedAndItsSecondProbationIsLonger) {
  const Result<Duration> first_time = run_exclusion(cluster_, *slow_machine_, *healthy_machine_);
  ASSERT_TRUE(first_time) << describe_error(first_time.error());
  const Result<Duration> second_time = run_exclusion(cluster_, *slow_machine_, *healthy_machine_);
  ASSERT_TRUE(second_time) << describe_error(second_time.error());
  EXPECT_GT(*first_time, 4s);
  EXPECT_GT(*second_time, *first_time + 3s);
  expect_success(check_final_failover(cluster_));
}

TEST_P(SlowServerTest, ReplicaWhoseStallsExceedTheFailoverTimeoutIsExcluded) {
  for (const auto& [pause_time, run_time] :
       {std::pair(600ms, 400ms), {500ms, 100ms}, {1000ms, 1000ms}, {2000ms, 2000ms}}) {
    SCOPED_TRACE(fmt::format("pause_time {} ms", pause_time.count()));
    const Duration duration = std::max<Duration>(kMaxExclusionTime, 3 * (pause_time + run_time));
    expect_success(run_with_stalls(cluster_, {slow_machine_}, duration, pause_time, run_time));
    expect_success(check_excluded(*healthy_machine_));
    const uint16_t failover_count = healthy_machine_->get_status()->failover_count;
    expect_success(run_with_stalls(cluster_, {slow_machine_}, 12s, pause_time, run_time));
    EXPECT_EQ(healthy_machine_->get_status()->failover_count, failover_count);
    expect_success(check_recovery(cluster_));
  }
  expect_success(check_final_failover(cluster_));
}

TEST_P(SlowServerTest, RareTimeoutsCauseNoExclusion) {
  for (int index = 0; index < 5; ++index) {
    expect_success(run_with_stalls(cluster_, {slow_machine_}, 3s, 600ms, 2400ms));
    EXPECT_NE(healthy_machine_->get_status()->partner_state, PartnerState::kExcluded);
  }
}

TEST_P(SlowServerTest, SuspectLosesTheTicketAlthoughItReachesTheArbiterFirst) {
  const auto is_claiming = [this] { return healthy_machine_->get_status()->is_claiming != 0; };
  const auto run_until_claim = [&](Duration duration) {
    const Duration end_time = cluster_.get_network().get_time() + duration;
    expect_success(cluster_.run_until(
        [&] { return is_claiming() || cluster_.get_network().get_time() >= end_time; }, duration,
        "the clock"));
  };
  for (Duration time{}; time < kMaxExclusionTime && !is_claiming(); time += 300ms) {
    Fault pause(cluster_, get_fault_kind("pause"), *slow_machine_);
    run_until_claim(200ms);
    pause.repair_machine();
    run_until_claim(100ms);
  }
  ASSERT_TRUE(is_claiming());
  Fault cut(cluster_, get_fault_kind("cut-arbiters"), *healthy_machine_);
  expect_success(cluster_.run_for(40ms));
  cut.repair_machine();
  expect_success(cluster_.run_for(1s));
  expect_success(check_excluded(*healthy_machine_));
}

TEST_P(SlowServerTest, OverloadedReplicaKeepsItsRole) {
  slow_machine_->set_overloaded(true);
  expect_unchanged_roles({slow_machine_});
}

TEST_P(SlowServerTest, NoRoleMovesWhileTheArbiterIsSlowToo) {
  expect_unchanged_roles({slow_machine_, &cluster_.get_machines().at("arbiter0")});
}

TEST_P(SlowServerTest, ExcludedReplicaNeverServesWithoutTheConfirmedChanges) {
  expect_success(run_with_stalls(cluster_, {slow_machine_}, kMaxExclusionTime));
  expect_success(check_excluded(*healthy_machine_));
  Fault crash(cluster_, get_fault_kind("crash"), *healthy_machine_);
  expect_success(cluster_.run_for(10s));
  EXPECT_FALSE(cluster_.has_primary());
  crash.repair_machine();
  expect_success(check_final_failover(cluster_));
}

TEST_P(SlowServerTest, SuspectReplicaStillSurvivesTheLossOfItsPartner) {
  while (healthy_machine_->get_status()->partner_state != PartnerState::kSuspect && !HasFailure())
    expect_success(run_with_stalls(cluster_, {slow_machine_}, 300ms));
  expect_success(run_with_stalls(cluster_, {slow_machine_}, 300ms));
  const Fault loss(cluster_, get_fault_kind("destroy"), *healthy_machine_);
  expect_success(cluster_.wait_for_service(kMaxFailoverTime + 400ms));
}

// Member N has its primary in process N + 1, and its backup in the next of five processes.
class ExclusionCheckTest : public testing::Test {
 protected:
  static constexpr uint64_t kProcessCount = 5;

  void SetUp() override {
    for (uint64_t index = 0; index < kProcessCount; ++index) {
      ReplicaStatus primary{{.process_id = index + 1,
                             .role = ReplicaRole::kPrimary,
                             .has_valid_ticket = 1,
                             .backup_log_id = 1,
                             .partner_process_id = (index + 1) % kProcessCount + 1}};
      ReplicaStatus backup{{.process_id = primary.partner_process_id,
                            .record = {.log_id = 1},
                            .role = ReplicaRole::kBackup,
                            .has_valid_ticket = 1,
                            .partner_process_id = primary.process_id}};
      members_.push_back({{{"primary", primary}, {"backup", backup}}});
    }
    get_status(0, 0).partner_state = PartnerState::kExcludable;
  }

  ReplicaStatus& get_status(size_t member_index, size_t replica_index) {
    return *members_[member_index].replicas[replica_index].status;
  }
  bool may_exclude_second_process() const { return check_exclusion(members_, 2).has_value(); }

  std::vector<MemberReport> members_;
};

TEST_F(ExclusionCheckTest, EveryPartnerOfOneMachineMayExcludeIt) {
  get_status(0, 1).partner_state = PartnerState::kSlow;
  get_status(1, 1).partner_state = PartnerState::kExcluded;
  members_[1].replicas[0].status = make_error(ETIMEDOUT);
  EXPECT_TRUE(may_exclude_second_process());
}

TEST_F(ExclusionCheckTest, SecondSlowMachinePreventsTheExclusion) {
  get_status(3, 0).partner_state = PartnerState::kSlow;
  EXPECT_FALSE(may_exclude_second_process());
}

TEST_F(ExclusionCheckTest, PartnersThatSuspectEachOtherKeepTheirRoles) {
  get_status(0, 1).partner_state = PartnerState::kSuspect;
  EXPECT_FALSE(may_exclude_second_process());
}

TEST_F(ExclusionCheckTest, FailedMachinePreventsTheExclusion) {
  members_[3].replicas[1].status = make_error(ECONNREFUSED);
  EXPECT_FALSE(may_exclude_second_process());
}

}  // namespace
}  // namespace poolfs::replication_simulation
