// Bits flip in running replicas. The hosts' checks fail for any reply that a damaged page has
// changed.
#include <gtest/gtest.h>

#include "replication_simulation/simulator/recovery_checks.h"
#include "simulation/test_scale.h"

namespace poolfs::replication_simulation {
namespace {

constexpr uint64_t kSeedCount = 200;
constexpr const char* kFinalRefusal = "batch is refused for good";

ClusterOptions make_options(uint64_t seed) {
  ClusterOptions options;
  options.replica.chunk_size = seed % 2 == 0 ? 256 : 1024;  // Also the size of a page.
  options.layout = {.register_count = 3, .payload_size = 1024};
  options.has_preferred_primary = seed % 3 == 0;
  return options;
}

class DamageRun {
 public:
  explicit DamageRun(uint64_t seed) : options_(make_options(seed)), cluster_(seed, options_, {}) {}

  EventCounts get_event_counts() { return cluster_.get_network().get_event_counts(); }

  // Each page stays intact in one replica.
  Result<void> damage_both_replicas() {
    const RedundantPair pair = TRY(check_recovery(cluster_));
    const auto get_state_ids = [&] {
      return std::pair(pair.primary->get_status()->state_id, pair.backup->get_status()->state_id);
    };
    const auto state_ids = get_state_ids();
    for (int count = 0; count < 10; ++count) {
      const uint64_t parity = random_.generate_below(2);
      flip_random_bit(parity == 0 ? *pair.primary : *pair.backup, parity);
      TRY(cluster_.run_for(cluster_.get_network().choose_duration(30ms)));
    }
    if (get_state_ids() != state_ids) return make_error(EIO, "the repair has changed a role");
    return repair_all_pages();
  }

  // The target of the join has the only intact copy, and the primary may restart meanwhile.
  Result<void> damage_sole_primary() {
    const RedundantPair pair = TRY(check_recovery(cluster_));
    TRY(pause_hosts());
    flip_random_bit(*pair.primary, random_.generate_below(2));
    Fault kill(cluster_, get_fault_kind("kill"), *pair.backup);
    resume_hosts();
    TRY(cluster_.run_for(kLongFaultDuration));
    if (random_.is_one_in(2)) {
      Fault(cluster_, get_fault_kind("kill"), *pair.primary).repair_machine();
      kill.repair_machine();
      promote_replica(*pair.primary);
    }
    kill.repair_machine();
    return repair_all_pages();
  }

  // The backup that the move retires has the only intact copy.
  Result<void> damage_primary_before_move() {
    const RedundantPair pair = TRY(check_recovery(cluster_));
    TRY(pause_hosts());
    flip_random_bit(*pair.primary, random_.generate_below(2));
    cluster_.add_replica(pair.primary->get_address());
    TRY(cluster_.run_until([&] { return pair.backup->get_status()->is_retired != 0; }, 5s,
                           "the end of the move"));
    pair.backup->stop_process();
    resume_hosts();
    return repair_all_pages();
  }

  // Neither a join to an empty file nor a failover may make the page usable.
  Result<void> lose_page() {
    const RedundantPair pair = TRY(check_recovery(cluster_));
    // An empty file would be an intact copy of a register that was never written.
    const PoolOffset head = options_.layout.get_offset(0);
    TRY(cluster_.run_until(
        [&] { return pair.backup->get_file()[to_integer(head) / sizeof(Word)] != Word{}; }, 10s,
        "a write"));
    for (ServerMachine* machine : {pair.primary, pair.backup}) machine->flip_bit(head, 1);
    for (ServerMachine* machine : {pair.backup, pair.primary}) {
      Fault(cluster_, get_fault_kind("empty-file"), *machine).repair_machine();
      TRY(cluster_.run_for(kLongFaultDuration));
      const RedundantPair new_pair = TRY(cluster_.wait_for_redundancy());
      const uint64_t refusal_count = get_event_counts()[kFinalRefusal];
      TRY(cluster_.run_until([&] { return get_event_counts()[kFinalRefusal] > refusal_count; }, 2s,
                             "a final refusal"));
      if (TRY(new_pair.primary->scrub_file(ScrubMode::kAccept)).accepted_page_count != 0 ||
          new_pair.backup->get_status()->damaged_page_count != 1) {
        return make_error(EIO, "the lost page is not marked");
      }
    }
    return {};
  }

 private:
  // In a page of the registers whose index has that parity.
  void flip_random_bit(ServerMachine& machine, uint64_t parity) {
    const uint64_t start = to_integer(options_.layout.get_offset(0));
    const uint64_t end = to_integer(options_.layout.get_offset(options_.layout.register_count));
    uint64_t offset = 0;
    do {
      offset = start + random_.generate_below(end - start);
    } while (offset / options_.replica.chunk_size % 2 != parity);
    machine.flip_bit(PoolOffset{offset}, random_.generate_below(8));
  }

  Result<void> pause_hosts() {
    for (Host& host : cluster_.get_hosts()) host.get_node().is_paused = true;
    return cluster_.run_for(50ms);
  }

  void resume_hosts() {
    for (Host& host : cluster_.get_hosts()) host.get_node().is_paused = false;
    cluster_.get_network().retry_blocked_events();
  }

  void promote_replica(ServerMachine& machine) {
    const ReplicaStatus status = *machine.get_status();
    machine.receive_request(
        cluster_.get_operator_node(), {},
        make_frame(FrameType::kPromotion, Promotion{status.state_id, status.record.term}), {});
  }

  Result<void> repair_all_pages() {
    TRY(cluster_.run_for(kLongFaultDuration));
    const RedundantPair pair = TRY(cluster_.wait_for_redundancy());
    for (const ScrubMode mode : {ScrubMode::kRepair, ScrubMode::kCount}) {
      for (ServerMachine* machine : {pair.primary, pair.backup}) {
        if (TRY(machine->scrub_file(mode)).damaged_page_count != 0 && mode == ScrubMode::kCount)
          return make_error(EIO, "{} still has a damaged page", machine->get_address());
      }
      TRY(cluster_.run_for(200ms));
    }
    return check_final_failover(cluster_);
  }

  const ClusterOptions options_;
  Cluster cluster_;
  Random& random_ = cluster_.get_network().get_random();
};

EventCounts run_seeds(Result<void> (DamageRun::*scenario)()) {
  EventCounts total_counts;
  for (uint64_t seed = 0; seed < kSeedCount; seed += simulation::kSamplingPeriod) {
    DamageRun run(seed);
    const Result<void> result = (run.*scenario)();
    EXPECT_TRUE(result) << "seed " << seed << ": " << describe_error(result.error());
    if (!result) break;
    for (const auto& [name, count] : run.get_event_counts()) total_counts[name] += count;
  }
  return total_counts;
}

TEST(PageRepairTest, ReplicasRepairEachOtherAndKeepTheirRoles) {
  EventCounts counts = run_seeds(&DamageRun::damage_both_replicas);
  EXPECT_NE(counts["batch is refused for a repair"], 0);
  EXPECT_EQ(counts[kFinalRefusal], 0);
}

TEST(PageRepairTest, JoinRepairsThePrimaryAlsoAfterItsRestart) {
  EventCounts counts = run_seeds(&DamageRun::damage_sole_primary);
  EXPECT_NE(counts[kFinalRefusal], 0);
  EXPECT_NE(counts["is now primary: an operator promoted it; it has the only copy"], 0);
}

TEST(PageRepairTest, MoveRepairsThePrimaryFromTheRetiringBackup) {
  EXPECT_EQ(run_seeds(&DamageRun::damage_primary_before_move)[kFinalRefusal], 0);
}

TEST(PageRepairTest, LostPageStaysMarked) { run_seeds(&DamageRun::lose_page); }

}  // namespace
}  // namespace poolfs::replication_simulation
