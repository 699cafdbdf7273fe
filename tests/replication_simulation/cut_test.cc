// Every cut of one machine: each subset of its peers in each direction, in each CutMode.
#include <gtest/gtest.h>

#include "replication_simulation/simulator/recovery_checks.h"

namespace poolfs::replication_simulation {
namespace {

// The period of the log's probes, the long timeout, and a failover.
constexpr Duration kMaxOutageTime = 3500ms;
// If only the hosts' probes are lost, the second one times out this much later.
constexpr Duration kHostProbeDelay = 1s;
constexpr std::array kCutModeNames = {"drop", "reset", "drop_large"};

struct CutCase {
  FaultKind kind;
  bool is_primary = false;
  bool loses_arbiter_first = false;
};

Result<void> run_cut(const CutCase& cut, uint64_t seed) {
  // The faulty machine asks for the primary's role after each catch-up if it had that role.
  Cluster cluster(
      seed, {.layout = {.payload_size = 2 * kSmallMessageSize}, .has_preferred_primary = true}, {});
  const RedundantPair pair = TRY(check_recovery(cluster));
  ServerMachine& machine = cut.is_primary ? *pair.primary : *pair.backup;
  FaultKind first_kind = cut.kind;
  first_kind.blocked_receivers &= kArbiters;
  first_kind.blocked_senders &= kArbiters;
  Fault first_fault(cluster, first_kind, machine);
  if (cut.loses_arbiter_first) TRY(cluster.run_for(1s));
  Fault fault(cluster, cut.kind, machine);
  const uint8_t peers = cut.kind.blocked_receivers | cut.kind.blocked_senders;
  const bool needs_host_probes =
      cut.kind.cut_mode == CutMode::kDropLarge && (peers & kReplicas) == 0;
  TRY(cluster.run_for(kMaxOutageTime + (needs_host_probes ? kHostProbeDelay : 0s)));
  for (int index = 0; index < 10; ++index) {
    TRY(cluster.wait_for_service(kMaxFailoverTime));
    TRY(cluster.run_for(300ms));
  }
  // A machine that cannot serve the hosts never has the only copy.
  std::optional<Fault> destruction;
  if ((peers & kHosts) != 0) {
    destruction.emplace(cluster, get_fault_kind("destroy"), machine);
    TRY(cluster.wait_for_service(kMaxFailoverTime));
  }
  first_fault.repair_machine();
  fault.repair_machine();
  if (destruction) destruction->repair_machine();
  return check_final_failover(cluster);
}

class ReplicaCutTest : public testing::TestWithParam<CutMode> {};

TEST_P(ReplicaCutTest, NoCutOfOneMachineStopsTheMember) {
  uint64_t seed = 0;
  for (uint8_t receivers = 0; receivers <= kAllNodes; ++receivers) {
    for (uint8_t senders = 0; senders <= kAllNodes; ++senders) {
      const uint8_t peers = receivers | senders;
      const FaultKind kind{.name = "cut",
                           .blocked_receivers = receivers,
                           .blocked_senders = senders,
                           .cut_mode = GetParam()};
      for (const bool is_primary : {false, true}) {
        for (const bool loses_arbiter_first : {false, true}) {
          if (loses_arbiter_first && (peers & kArbiters) == 0) continue;
          const Result<void> result = run_cut({kind, is_primary, loses_arbiter_first}, ++seed);
          EXPECT_TRUE(result) << fmt::format(
              "receivers={} senders={} is_primary={} loses_arbiter_first={}: {}", receivers,
              senders, is_primary, loses_arbiter_first,
              result ? "" : describe_error(result.error()));
        }
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, ReplicaCutTest,
                         testing::Values(CutMode::kDrop, CutMode::kReset, CutMode::kDropLarge),
                         [](const auto& information) {
                           return kCutModeNames.at(information.index);
                         });

}  // namespace
}  // namespace poolfs::replication_simulation
