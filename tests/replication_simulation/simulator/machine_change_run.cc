#include "replication_simulation/simulator/machine_change_run.h"

#include <fmt/format.h>

#include "replication_simulation/simulator/recovery_checks.h"
#include "replication_simulation/simulator/simulated_command.h"

namespace poolfs::replication_simulation {
namespace {

constexpr size_t kRoundCount = 3;
constexpr Duration kCommandTimeout = 60s;

// Each round begins with a redundant member, and needs no promotion.
class MachineChangeRun {
 public:
  MachineChangeRun(uint64_t seed, TraceWriter write_trace)
      : cluster_(seed, {.spare_count = 4}, std::move(write_trace)) {}

  Result<EventCounts> run_rounds() {
    for (auto& [address, follower] : ring_.get_followers()) {
      follower.merge_table(make_first_table());
      follower.get_machine().start_process();
      follower.start_exchanges();
    }
    if (random_.is_one_in(8)) TRY(reboot_first_machines());
    for (size_t round = 0; round < kRoundCount; ++round) {
      TRY(wait_for_listed_pair());
      using Run = MachineChangeRun;
      const auto run_round = random_.choose_value(
          {&Run::remove_lost_machine, &Run::remove_lost_machine, &Run::remove_machines_with_outages,
           &Run::remove_machines_with_outages, &Run::lose_both_removed_machines,
           &Run::drop_source_without_evidence});
      TRY((this->*run_round)());
    }
    repair_lost_machines();
    TRY(check_recovery(cluster_));
    TRY(cluster_.run_until([this] { return are_unlisted_machines_empty(); }, 10s,
                           "the removal of the outdated files"));
    TRY(check_final_failover(cluster_));
    return network_.get_event_counts();
  }

 private:
  MachineTable merge_all_tables() {
    MachineTable table;
    for (auto& [address, follower] : ring_.get_followers())
      network_.record_check(table.merge_table(follower.get_table()));
    return table;
  }

  // A paused machine that was removed may still report that it is a primary.
  Result<void> wait_for_listed_pair() {
    const MachineTable table = merge_all_tables();
    const auto has_listed_pair = [&] {
      MemberReport member;
      for (const ReplicaSite& site : table.partitions[0].replicas) {
        if (const auto status = ring_.get_follower(site.machine).get_machine().get_status())
          member.replicas.push_back({site.machine, *status});
      }
      return is_settled(member, table);
    };
    return cluster_.run_until(has_listed_pair, 10s, "a redundant pair of listed sites");
  }

  bool are_unlisted_machines_empty() {
    const std::vector<std::string> machines = merge_all_tables().list_machines();
    return std::ranges::all_of(ring_.get_followers(), [&](const auto& entry) {
      return std::ranges::count(machines, get_table_name(entry.first)) != 0 ||
             !entry.second.get_machine().has_file();
    });
  }

  std::string choose_listed_machine() {
    const std::vector<std::string> machines = merge_all_tables().list_machines();
    return random_.choose_element(machines);
  }

  // Removes `machine`, and perhaps another. Prefers replacements that have an outdated file.
  MachineChange choose_change(const std::string& machine, bool may_remove_two) {
    MachineChange change{.removed_machines = {machine}};
    const std::string other = choose_listed_machine();
    if (may_remove_two && other != machine) change.removed_machines.push_back(other);
    std::vector<std::string> used_machines = merge_all_tables().list_machines();
    for (const auto& [name, fault] : lost_machines_) used_machines.push_back(name);
    while (change.added_machines.size() < change.removed_machines.size()) {
      const auto& [address, follower] = random_.choose_element(ring_.get_followers());
      const std::string name = get_table_name(address);
      if (std::ranges::count(used_machines, name) != 0 ||
          (!follower.get_machine().has_file() && !random_.is_one_in(4))) {
        continue;
      }
      used_machines.push_back(name);
      change.added_machines.push_back(name);
    }
    return change;
  }

  void start_command(const MachineChange& change) {
    network_.write_trace(command_node_.name, fmt::format("removes {}, and adds {}",
                                                         fmt::join(change.removed_machines, ","),
                                                         fmt::join(change.added_machines, ",")));
    command_.emplace(cluster_, ring_, command_node_, merge_all_tables(), change);
  }

  Result<void> wait_for_command() {
    return cluster_.run_until([this] { return command_->is_finished(); }, kCommandTimeout,
                              "the end of the command");
  }

  // Favors short durations, since a move takes about 150 ms.
  Result<void> run_at_most(Duration limit) {
    return cluster_.run_for(network_.choose_duration(limit / random_.choose_value({1, 8})));
  }

  void cut_command_off(const std::string& machine, int increment) {
    command_node_.cut_counts[&ring_.get_follower(machine).get_machine().get_node()] += increment;
    network_.retry_blocked_events();
  }

  void repair_lost_machines() {
    for (auto& [name, fault] : lost_machines_) fault.repair_machine();
    lost_machines_.clear();
  }

  // The machine stays lost until the next round has lost another. With a cut, it answers the
  // command.
  Result<void> remove_lost_machine() {
    if (random_.is_one_in(2)) {
      start_command(choose_change(choose_listed_machine(), false));
      TRY(run_at_most(1s));
      command_.reset();
      TRY(cluster_.run_for(20ms));
    }
    const std::string machine = choose_listed_machine();
    const char* kind = random_.choose_value({"kill", "crash", "pause", "cut-all", "cut-servers"});
    const Fault fault(cluster_, get_fault_kind(kind), ring_.get_follower(machine).get_machine());
    repair_lost_machines();
    lost_machines_.emplace(machine, fault);
    TRY(run_at_most(2s));
    start_command(choose_change(machine, true));
    return wait_for_command();
  }

  Result<void> remove_machines_with_outages() {
    repair_lost_machines();
    const MachineChange change = choose_change(choose_listed_machine(), true);
    start_command(change);
    for (uint64_t count = 1 + random_.generate_below(2); count != 0; --count) {
      TRY(run_at_most(1500ms));
      TRY(random_.is_one_in(2) ? cut_power() : isolate_command());
      if (random_.is_one_in(4)) start_command(change);
    }
    return wait_for_command();
  }

  // The command misses the end of its first move, whose target then has the only copy.
  Result<void> lose_both_removed_machines() {
    repair_lost_machines();
    MachineChange change;
    while (change.removed_machines.size() < 2)
      change = choose_change(choose_listed_machine(), true);
    start_command(change);
    TRY(cluster_.run_until([this] { return merge_all_tables().partitions[0].is_moving(); }, 10s,
                           "a move"));
    command_.reset();
    TRY(wait_for_listed_pair());
    for (const std::string& machine : change.removed_machines) {
      lost_machines_.try_emplace(machine, cluster_, get_fault_kind("kill"),
                                 ring_.get_follower(machine).get_machine());
    }
    start_command(change);
    return wait_for_command();
  }

  // Of the two machines that --machines lists, one was removed. Both lose their files at once.
  Result<void> reboot_first_machines() {
    TRY(wait_for_listed_pair());
    start_command(choose_change(get_table_name("server0"), false));
    TRY(wait_for_command());
    std::list<Fault> faults;
    for (const char* address : {"server0", "server1"}) {
      TableFollower& follower = ring_.get_follower(address);
      faults.emplace_back(cluster_, get_fault_kind("empty-file"), follower.get_machine());
      follower.lose_table();
    }
    TRY(run_at_most(1s));
    for (Fault& fault : faults) fault.repair_machine();
    return cluster_.run_for(3s);
  }

  // A command of version 1.3.0 does this if two replicas miss one poll.
  Result<void> drop_source_without_evidence() {
    repair_lost_machines();
    const MachineChange change = choose_change(choose_listed_machine(), false);
    MachineTable table = merge_all_tables();
    begin_move(table, plan_next_move(table, change).value());
    finish_move(table.partitions[0]);
    for (auto& [address, follower] : ring_.get_followers()) follower.merge_table(table);
    TRY(run_at_most(100ms));
    TRY(cut_power());
    TRY(cluster_.wait_for_service(10s));
    network_.count_event("an unlisted file survives a power loss");
    return {};
  }

  // One machine fails first, and the machines return in any order, with their files.
  Result<void> cut_power() {
    network_.count_event("all machines lose power");
    const FaultKind& kind = get_fault_kind("kill");
    std::list<Fault> faults;
    faults.emplace_back(cluster_, kind, ring_.get_follower(choose_listed_machine()).get_machine());
    TRY(run_at_most(600ms));
    for (ServerMachine* machine : cluster_.list_machines()) {
      if (machine->is_started()) faults.emplace_back(cluster_, kind, *machine);
    }
    TRY(run_at_most(1s));
    while (!faults.empty()) {
      const auto fault = std::next(faults.begin(), random_.generate_below(faults.size()));
      fault->repair_machine();
      faults.erase(fault);
      TRY(run_at_most(200ms));
    }
    return {};
  }

  Result<void> isolate_command() {
    network_.count_event("the command is cut off");
    std::vector<std::string> machines;
    for (const auto& [address, follower] : ring_.get_followers()) {
      if (!random_.is_one_in(3)) machines.push_back(address);
    }
    for (const std::string& machine : machines) cut_command_off(machine, 1);
    TRY(run_at_most(8s));
    for (const std::string& machine : machines) cut_command_off(machine, -1);
    return {};
  }

  Cluster cluster_;
  Network& network_ = cluster_.get_network();
  Random& random_ = network_.get_random();
  SimulatedRing ring_{network_, cluster_.get_machines()};
  Node command_node_{"command"};
  std::optional<SimulatedCommand> command_;
  std::map<std::string, Fault> lost_machines_;
};

}  // namespace

Result<EventCounts> run_machine_changes(uint64_t seed, TraceWriter write_trace) {
  return MachineChangeRun(seed, std::move(write_trace)).run_rounds();
}

}  // namespace poolfs::replication_simulation
