// A recovery or a rejoin that is fenced or interrupted must abandon no host record.
#include "admin/admin.h"
#include "host/host_table.h"
#include "poolfs/admin.h"
#include "simulation/race_fixture.h"
#include "simulation/test_scale.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

using RecoveryRaceTest = RaceFixture;

TEST_P(RecoveryRaceTest, RecoveryAndFenceOfItsTemporaryIncarnation) {
  uint32_t dead_index = 0;
  explore_race(
      [&](Scenario& scenario) {
        Cluster& cluster = scenario.cluster;
        Host& dead_host = cluster.add_host();
        cluster.report_error(cluster.join_host(dead_host));
        dead_index = dead_host.file_system->get_host_index();
        cluster.crash_host(dead_host, CrashKind::kPowerLoss);
        Process& process = scenario.survivor_host.process;
        const auto pool_context = REQUIRE(attach_pool(process.get_pool(), process));
        ReconnectingConnection connection(*pool_context);
        const HostRecord record = REQUIRE(load_host_table(connection))[dead_index].get_record();
        REQUIRE(declare_dead(connection, HostIndex{dead_index}, record.incarnation));
        return [&] { cluster.run_maintenance(scenario.victim_host); };
      },
      [&](Scenario& scenario) {
        Process& process = scenario.survivor_host.process;
        std::ignore = fence_host(process.get_pool(), dead_index, {}, process);
      },
      3);
}

// A fenced remote host joins in a new record during its next call. An interrupt must not leave that
// record live without a host.
TEST(RejoinTest, InterruptAtEveryAccessAbandonsNoRecord) {
  uint64_t step_count = 0;
  for (bool is_interrupted = true; is_interrupted; step_count += kSamplingPeriod) {
    Scenario scenario(true);
    scenario.cluster.get_simulator().set_clock_frozen(false);
    scenario.cluster.fence_records(&scenario.victim_host.process, scenario.survivor_host.process);
    Operation operation = make_operation(kGetAttributes, kRootInode);
    operation.interrupt_delay = SchedulerOptions{}.step_duration * step_count;
    scenario.victim_host.process.spawn_fiber(
        [&] { is_interrupted = scenario.victim.execute(operation).outcome.error == EINTR; });
    scenario.cluster.run_fibers();
    Process& observer = scenario.survivor_host.process;
    const PoolStatus status = REQUIRE(read_pool_status(observer.get_pool()));
    for (const HostStatus& host : status.hosts) {
      ASSERT_EQ(observer.probe_liveness(host.incarnation), Liveness::kRunning) << step_count;
    }
    const Result<Statistics> result = scenario.finish_scenario();
    ASSERT_TRUE(result) << "after " << step_count << " steps: " << describe_error(result.error());
  }
  EXPECT_GT(step_count, 20U);
}

POOLFS_INSTANTIATE_RACE_TEST(RecoveryRaceTest);

}  // namespace
}  // namespace poolfs::simulation
