#include <gtest/gtest.h>

#include "replication_simulation/simulator/faults.h"
#include "replication_simulation/simulator/random_run.h"
#include "replication_simulation/simulator/sweep.h"
#include "simulation/test_scale.h"

namespace poolfs::replication_simulation {
namespace {

using simulation::kSamplingPeriod;

constexpr uint64_t kSeedCount = 700;
// About one seed in 100 catches the defect `durability-welcome-is-not-held`.
constexpr uint64_t kDurableSeedCount = 600;

constexpr std::array kRequiredEvents = {
    "a copy ends without a ticket",
    "a copy exceeds the staged size",
    "a file is lost after a restart",
    "call has an unknown outcome",
    "claims the ticket, since its backup closed the log",
    "claims the ticket, since its backup does not answer",
    "clean read is confirmed by the backup",
    "ends a join, whose target closed the log",
    "ends a join, whose target does not answer",
    "has two backups",
    "is now backup: it has caught up",
    "is now backup: it has handed over",
    "is now candidate: the primary closed the log",
    "is now candidate: the primary does not answer",
    "is now primary: it won the ticket; it has the only copy",
    "is now primary: server has no role, and no later history; it has the only copy",
    "is now suspended: hosts reach only its backup",
    "is now suspended: its backup asks for the role",
    "is now suspended: its backup won the ticket",
    "is now unassigned: a new replica has replaced it, and it can be stopped",
    "is now unassigned: it withdraws in favor of its primary",
    "is now unassigned: its file was overwritten",
    "is now unassigned: the primary closed the log",
    "is now unassigned: the primary does not answer",
    "logged read is confirmed by the backup",
    "result is confirmed by an empty batch",
    "result is confirmed by the primary",
    "revocation is confirmed",
    "ticket is valid again",
    "two faults with a lost file are survived",
    "two faults with a lost file need an operator",
    "write is confirmed by the backup",
};

class ReplicaSweepTest : public testing::TestWithParam<std::string> {};

TEST_P(ReplicaSweepTest, EveryFaultAtEveryTransition) {
  const auto cases = list_sweep_cases(GetParam(), 0, false);
  ASSERT_TRUE(cases) << describe_error(cases.error());
  for (size_t index = 0; index < cases->size(); index += kSamplingPeriod) {
    const Result<EventCounts> counts = run_sweep_case((*cases)[index]);
    ASSERT_TRUE(counts) << format_sweep_case((*cases)[index]) << ": "
                        << describe_error(counts.error());
  }
}

INSTANTIATE_TEST_SUITE_P(, ReplicaSweepTest, testing::ValuesIn(list_scenarios()),
                         [](const auto& information) { return information.param; });

TEST(ReplicaSimulationTest, RandomSeedsPassAndCoverEveryEvent) {
  EventCounts total_counts;
  for (uint64_t seed = 0; seed < kSeedCount; seed += kSamplingPeriod) {
    const Result<EventCounts> counts = run_random_seed(seed);
    ASSERT_TRUE(counts) << "seed " << seed << ": " << describe_error(counts.error());
    for (const auto& [name, count] : *counts) total_counts[name] += count;
  }
  for (const char* name : kRequiredEvents) EXPECT_NE(total_counts[name], 0) << name;
  for (const FaultKind& kind : list_fault_kinds()) {
    EXPECT_NE(total_counts[fmt::format("fault: {}", kind.name)], 0) << kind.name;
  }
}

TEST(ReplicaSimulationTest, DurableReplicasSurvivePowerLosses) {
  EventCounts total_counts;
  for (uint64_t index = 0; index < kDurableSeedCount; index += kSamplingPeriod) {
    const uint64_t seed = kFirstDurableSeed + index;
    const Result<EventCounts> counts = run_random_seed(seed);
    ASSERT_TRUE(counts) << "seed " << seed << ": " << describe_error(counts.error());
    for (const auto& [name, count] : *counts) total_counts[name] += count;
  }
  for (const char* name :
       {"a checkpoint releases pages", "a power loss drops a sector", "a start is interrupted",
        "all machines lose power", "a power loss destroys the primary's disk"}) {
    EXPECT_NE(total_counts[name], 0) << name;
  }
}

TEST(ReplicaSimulationTest, SeedDeterminesTheTrace) {
  const auto record_trace = [](uint64_t seed) {
    std::string trace;
    EXPECT_TRUE(run_random_seed(seed, [&](std::string_view line) { trace += line; }));
    return trace;
  };
  for (uint64_t seed = 0; seed < 5; ++seed) {
    const std::string trace = record_trace(seed);
    EXPECT_TRUE(trace == record_trace(seed)) << seed;
    EXPECT_TRUE(trace != record_trace(seed + 1)) << seed;
  }
}

}  // namespace
}  // namespace poolfs::replication_simulation
