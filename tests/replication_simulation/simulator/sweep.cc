#include "replication_simulation/simulator/sweep.h"

#include <ranges>

#include "replication_simulation/simulator/recovery_checks.h"
#include "replication_simulation/simulator/simulated_ring.h"
#include "tools/replicas/move_plan.h"

namespace poolfs::replication_simulation {
namespace {

constexpr const char* kAllMachines = "all";

// At the start of a scenario, server0 is the primary and server1 its backup.
struct Scenario {
  std::string name;
  Duration duration;
  std::string final_event;
  std::vector<std::pair<std::string, std::string>> faults{};  // The machine and the kind of each.
  bool is_repaired_at_once = false;
  // If not empty, server2 starts with this peer, and thereby replaces the other replica.
  std::string retained_machine{};
  bool has_preferred_primary = false;
  size_t arbiter_count = 1;
  // If not empty, a machine table orders the move. This machine learns of the table last.
  std::string last_informed_machine{};
  // Begins at the hosts' first success after the restart, when they may not know the backup yet.
  bool starts_early = false;

  // The file grows during the scenario.
  bool has_growth() const { return name.starts_with("growth"); }
  // Its faults leave two current files, so the member must survive the loss of either.
  bool is_restart() const { return name.starts_with("restart"); }
  bool keeps_arbiter_stopped() const { return name.starts_with("restart_without_arbiter"); }
};

std::vector<Scenario> add_early_variants(std::vector<Scenario> scenarios) {
  for (Scenario variant : std::vector(scenarios)) {
    if (!variant.last_informed_machine.empty() || variant.has_growth())
      continue;                                                       // For the time of the sweep.
    if (variant.name == "steady") variant.final_event = "confirmed";  // By either replica.
    variant.name += "_early";
    variant.starts_early = true;
    scenarios.push_back(std::move(variant));
  }
  return scenarios;
}

const std::vector<Scenario>& get_scenarios() {
  static const std::vector<Scenario> scenarios = add_early_variants({
      {"steady", 150ms, "write is confirmed by the backup"},
      {"primary_failover", 600ms, "won the ticket", {{"server0", "crash"}}},
      {"backup_failover", 600ms, "won the ticket", {{"server1", "pause"}}},
      {"partition", 600ms, "won the ticket", {{"server0", "cut-replicas"}}},
      {"obsolete_primary",
       500ms,
       "won the ticket",
       {{"server0", "cut-replicas"}, {"server1", "close-log"}}},
      {"withdrawal", 300ms, "it withdraws", {{"arbiter0", "kill"}, {"server1", "close-log"}}},
      {"catch_up", 300ms, "it has caught up", {{"server1", "power-loss"}}, true},
      {"catch_up_and_handover", 400ms, "it has handed over", {{"server0", "kill"}}, true, "", true},
      {"handover", 700ms, "it has handed over", {{"server0", "cut-hosts"}}},
      {"restart",
       250ms,
       "it has caught up",
       {{"server0", "kill"}, {"server1", "kill"}, {"arbiter0", "kill"}},
       true},
      {"restart_without_arbiter",
       250ms,
       "a copy ends without a ticket",
       {{"server0", "kill"}, {"server1", "kill"}, {"arbiter0", "kill"}},
       true},
      {"arbiter_replacement",
       1100ms,
       "ticket is valid again",
       {{"arbiter0", "cut-outbound"}},
       false,
       "",
       false,
       2},
      {"backup_move", 800ms, "a new replica has replaced it", {}, false, "server0"},
      {"primary_move", 1200ms, "a new replica has replaced it", {}, false, "server1", true},
      {"table_backup_move", 1400ms, kRemovalEvent, {}, false, "server0", false, 1, "server0"},
      {"table_primary_move", 1800ms, kRemovalEvent, {}, false, "server1", true, 1, "server0"},
      {"table_move_off_lost_machine",
       1300ms,
       "it has caught up",
       {{"server1", "crash"}},
       false,
       "server0",
       false,
       1,
       "server1"},
      {"growth", 600ms, kAddedRegisterEvent},
      {"growth_during_catch_up", 700ms, kAddedRegisterEvent, {{"server1", "power-loss"}}, true},
      {"growth_during_handover", 700ms, kAddedRegisterEvent, {{"server0", "kill"}}, true, "", true},
      {"growth_during_move", 1000ms, kAddedRegisterEvent, {}, false, "server0"},
  });
  return scenarios;
}

class ScenarioRun {
 public:
  ScenarioRun(const std::string& name, uint64_t seed, TraceWriter write_trace)
      : scenario_(*std::ranges::find(get_scenarios(), name, &Scenario::name)),
        cluster_(seed,
                 {.layout = scenario_.has_growth()
                                ? RegisterLayout{.register_count = 6, .added_count = 3}
                                : RegisterLayout(),
                  .has_preferred_primary = scenario_.has_preferred_primary,
                  .arbiter_count = scenario_.arbiter_count},
                 std::move(write_trace)) {}

  Result<std::vector<SweepCase>> list_cases(uint64_t seed, bool has_all_steps) {
    TRY(begin_scenario());
    const EventCounts initial_counts = cluster_.get_network().get_event_counts();
    TRY(cluster_.run_for(scenario_.duration));
    TRY(check_scenario_events(initial_counts));
    const std::vector<uint64_t>& transitions = cluster_.get_transition_steps();
    const uint64_t step_period = has_all_steps                          ? 1
                                 : scenario_.name.starts_with("steady") ? 5
                                                                        : UINT64_MAX;
    std::vector<uint64_t> steps;
    for (uint64_t step = start_step_; step <= cluster_.get_step_count(); ++step) {
      if ((step - start_step_) % step_period == 0 ||
          std::ranges::binary_search(transitions, step) ||
          std::ranges::binary_search(transitions, step + 1)) {
        steps.push_back(step);
      }
    }
    std::vector<SweepCase> cases;
    for (const uint64_t step : steps) {
      cases.push_back({scenario_.name, seed, step - start_step_, kAllMachines, "kill", true});
      for (const auto& [address, machine] : cluster_.get_machines()) {
        for (const FaultKind& kind : list_fault_kinds()) {
          if (!machine.has_replica() && !is_distinct_for_arbiter(kind)) continue;
          for (const bool is_brief : {false, true}) {
            cases.push_back(
                {scenario_.name, seed, step - start_step_, address, kind.name, is_brief});
          }
        }
      }
    }
    return cases;
  }

  Result<EventCounts> run_case(const SweepCase& sweep_case) {
    Network& network = cluster_.get_network();
    TRY(begin_scenario());
    const uint64_t step = start_step_ + sweep_case.step_index;
    TRY(cluster_.run_until([&] { return cluster_.get_step_count() >= step; }, 10s, "the step"));
    const auto scenario_fault_count = static_cast<ptrdiff_t>(faults_.size());
    for (const auto& [address, machine] : cluster_.get_machines()) {
      if (sweep_case.machine == address || sweep_case.machine == kAllMachines)
        inject_fault(address, sweep_case.fault);
    }
    const bool is_single_fault = faults_.size() == 1;
    if (sweep_case.is_brief) {
      TRY(cluster_.run_for(network.choose_duration(5ms)));
      for (Fault& fault : faults_ | std::views::drop(scenario_fault_count)) fault.repair_machine();
    }
    const Duration repair_time = network.get_time() + kLongFaultDuration;
    if (is_single_fault) TRY(cluster_.wait_for_service(kMaxFailoverTime));
    if (!sweep_case.is_brief || (!is_single_fault && !scenario_.is_repaired_at_once)) {
      TRY(cluster_.run_for(repair_time - network.get_time()));
    }
    if (is_single_fault) TRY(cluster_.wait_for_service(kMaxFailoverTime));
    for (Fault& fault : faults_) fault.repair_machine();
    if (scenario_.is_restart() && has_lost_file_) {
      TRY(check_survival_of_file_loss(cluster_, cluster_.list_machines()));
      TRY(check_final_failover(cluster_));
    } else if (!is_single_fault && has_lost_file_) {
      TRY(check_safety_after_file_loss(cluster_));
    } else {
      if (!scenario_.last_informed_machine.empty()) TRY(wait_for_source_removal());
      if (scenario_.has_growth()) TRY(wait_for_growth());
      TRY(check_final_failover(cluster_));
    }
    return network.get_event_counts();
  }

 private:
  // An arbiter has no file and no log, and exchanges messages only with replicas.
  static bool is_distinct_for_arbiter(const FaultKind& kind) {
    const uint8_t nodes = kind.blocked_receivers | kind.blocked_senders;
    return kind.file == FileFault::kNone && kind.process != ProcessFault::kCloseLog &&
           (nodes == 0 || nodes == kAllNodes);
  }

  // Without a further fault, a scenario reaches its final event, and a move makes no primary sole.
  Result<void> check_scenario_events(EventCounts initial_counts) {
    bool has_final_event = false;
    for (const auto& [name, count] : cluster_.get_network().get_event_counts()) {
      if (count == initial_counts[name]) continue;
      has_final_event |= name.find(scenario_.final_event) != std::string::npos;
      if (scenario_.faults.empty() && name.ends_with("it has the only copy")) {
        return make_error(EIO, "scenario {} has the event '{}'", scenario_.name, name);
      }
    }
    if (has_final_event) return {};
    return make_error(EIO, "scenario {} lacks the event '{}'", scenario_.name,
                      scenario_.final_event);
  }

  void inject_fault(const std::string& address, std::string_view kind_name) {
    const FaultKind& kind = get_fault_kind(kind_name);
    has_lost_file_ |= kind.file != FileFault::kNone;
    ServerMachine& machine = cluster_.get_machines().at(address);
    faults_.emplace_back(cluster_, kind, machine, old_files_[address]);
    if (!machine.is_running() && machine.has_intact_file())
      old_files_[address] = machine.get_file();
  }

  // The old files are those of a backup and of a sole primary, and calls follow them.
  Result<void> begin_scenario() {
    const RedundantPair pair = TRY(cluster_.wait_for_redundancy());
    for (ServerMachine* machine : {pair.backup, pair.primary}) {
      machine->stop_process();
      old_files_[machine->get_address()] = machine->get_file();
      TRY(cluster_.run_for(20ms));
      const auto is_stopped_or_sole = [&] {
        return !pair.primary->is_running() ||
               pair.primary->get_status()->record.state == FileState::kSole;
      };
      TRY(cluster_.run_until(is_stopped_or_sole, kMaxFailoverTime, "the failover"));
    }
    pair.primary->start_process();
    pair.backup->start_process();
    TRY(cluster_.wait_for_redundancy());
    TRY(scenario_.starts_early ? cluster_.wait_for_service(kMaxFailoverTime)
                               : cluster_.run_for(kSlowPollPeriod));

    start_step_ = cluster_.get_step_count();
    for (const auto& [address, kind_name] : scenario_.faults) inject_fault(address, kind_name);
    for (Fault& fault : faults_) {
      const bool stays_stopped = scenario_.keeps_arbiter_stopped() && &fault == &faults_.back();
      if (scenario_.is_repaired_at_once && !stays_stopped) fault.repair_machine();
    }
    if (!scenario_.retained_machine.empty()) cluster_.add_replica(scenario_.retained_machine);
    if (!scenario_.last_informed_machine.empty()) publish_table();
    // The target of a move first allocates its file.
    if (scenario_.has_growth())
      cluster_.schedule_growth(scenario_.retained_machine.empty() ? 0ms : 350ms);
    return {};
  }

  std::string get_source_address() const {
    return scenario_.retained_machine == "server0" ? "server1" : "server0";
  }

  // The last machine learns of the table only after server2 has begun to poll with a file.
  void publish_table() {
    MachineTable table = make_first_table();
    begin_move(table, {.replica_index = get_source_address() == "server0" ? 0U : 1U,
                       .target_machine = get_table_name("server2")});
    ring_ = std::make_shared<SimulatedRing>(cluster_.get_network(), cluster_.get_machines());
    for (auto& [address, follower] : ring_->get_followers()) {
      cluster_.get_network().start_timer(
          cluster_.get_operator_node(), ring_,
          address == scenario_.last_informed_machine ? 550ms : 0ms,
          std::bind_front(&TableFollower::merge_table, &follower, table));
    }
  }

  Result<void> wait_for_source_removal() {
    const TableFollower& source = ring_->get_follower(get_source_address());
    return cluster_.run_until([&] { return source.is_empty(); }, 10s, "the end of the move");
  }

  Result<void> wait_for_growth() {
    const EventCounts& counts = cluster_.get_network().get_event_counts();
    return cluster_.run_until([&] { return counts.contains(kAddedRegisterEvent); }, 10s,
                              "the growth");
  }

  const Scenario& scenario_;
  Cluster cluster_;
  std::shared_ptr<SimulatedRing> ring_;  // Only with a machine table.
  uint64_t start_step_ = 0;
  std::map<std::string, FileContent> old_files_;  // By address.
  std::list<Fault> faults_;
  bool has_lost_file_ = false;
};

}  // namespace

std::vector<std::string> list_scenarios() {
  std::vector<std::string> names;
  for (const Scenario& scenario : get_scenarios()) names.push_back(scenario.name);
  return names;
}

Result<std::vector<SweepCase>> list_sweep_cases(const std::string& scenario, uint64_t seed,
                                                bool has_all_steps, TraceWriter write_trace) {
  return ScenarioRun(scenario, seed, std::move(write_trace)).list_cases(seed, has_all_steps);
}

Result<EventCounts> run_sweep_case(const SweepCase& sweep_case, TraceWriter write_trace) {
  return ScenarioRun(sweep_case.scenario, sweep_case.seed, std::move(write_trace))
      .run_case(sweep_case);
}

std::string format_sweep_case(const SweepCase& sweep_case) {
  return fmt::format("{}/{}/{}/{}/{}/{}", sweep_case.scenario, sweep_case.seed,
                     sweep_case.step_index, sweep_case.machine, sweep_case.fault,
                     sweep_case.is_brief ? "brief" : "long");
}

}  // namespace poolfs::replication_simulation
