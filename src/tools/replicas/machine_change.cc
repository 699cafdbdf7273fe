#include "tools/replicas/machine_change.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <thread>

#include "common/net/socket_address.h"
#include "common/units.h"
#include "pool/remote/replicas/machine_client.h"
#include "server/durable/durable_file.h"
#include "tools/replicas/change_lock.h"
#include "tools/replicas/site_plan.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kPollPeriod{50};
constexpr std::chrono::seconds kPrimaryTimeout{5};
constexpr std::chrono::seconds kSourceExitTimeout{5};
// The machines also pass the table on, so one that does not answer need not delay a move.
constexpr std::chrono::milliseconds kPublicationGracePeriod{100};
// A replica needs further space for its sums file.
constexpr uint64_t kSpareSizeDivisor = 100;

const ReplicaStatus* find_any_primary(std::span<const MemberReport> members) {
  for (const MemberReport& member : members) {
    if (const ReplicaStatus* primary = member.find_primary()) return primary;
  }
  return nullptr;
}

// Until a table is recorded, the placement follows from the order of the URL's machines.
Result<void> check_member_order(std::span<const MemberReport> members) {
  for (size_t index = 0; index < members.size(); ++index) {
    for (const auto& [address, status] : members[index].replicas) {
      if (!status || !status->identity.is_known() || status->identity.member_index == index)
        continue;
      return make_error(EINVAL,
                        "{} has partition {}, but the URL gives it partition {}; list all "
                        "machines in the order of `--machines`",
                        address, status->identity.member_index, index);
    }
  }
  return {};
}

// A machine may have been replaced under a new name, and a URL may name a machine differently than
// its server does.
Result<MachineTable> discover_table(const PoolUrl& url, const TokenKey& key) {
  const std::vector<MemberReport> members = fetch_member_reports(url, key);
  const ReplicaStatus* primary = find_any_primary(members);
  if (primary == nullptr) {
    return make_error(EHOSTDOWN, "no partition has a primary; `poolfs status` shows each server");
  }
  if (primary->identity.is_partitioned == 0) {
    return make_error(ENOTSUP,
                      "the pool has no partitions; create a new pool, and copy the files with "
                      "`poolfs export` and `import`");
  }
  TRY(check_member_order(members));
  MachineTable table = TRY(make_initial_table(url.machines, primary->identity.member_count));
  table.pool_id = primary->identity.pool_id;
  std::map<std::string, std::string> current_addresses;
  for (size_t index = 0; index < members.size(); ++index) {
    for (const ReplicaSite& site : table.partitions.at(index).replicas) {
      for (const ReplicaReport& replica : members[index].replicas) {
        if (!is_current_replica(members[index], replica) ||
            replica.status->file_index != site.file_index)
          continue;
        const uint16_t port = TRY(split_address(replica.address)).port;
        current_addresses[site.machine] = replace_port(replica.address, port - site.file_index);
      }
    }
  }
  for (auto& [listed_name, address] : current_addresses) {
    const Result<MachineMessage> reply = exchange_machine_table(address, key, {});
    if (!reply) return add_error_context(address, reply.error());
    if (const size_t count = reply->table.list_machines().size();
        count != url.machines.size() && count != table.list_machines().size()) {
      return make_error(EINVAL, "the URL lists {} machines, but `--machines` of {} lists {}",
                        url.machines.size(), address, reply->table.list_machines().size());
    }
    address = reply->machine;
  }
  // A machine that is catching up has no current replica.
  for (const std::string& machine : table.list_machines()) {
    if (current_addresses.contains(machine)) continue;
    const Result<MachineMessage> reply = exchange_machine_table(machine, key, {});
    if (reply && !reply->machine.empty()) current_addresses[machine] = reply->machine;
  }
  for (PartitionAssignment& assignment : table.partitions) {
    for (ReplicaSite& site : assignment.replicas) {
      if (current_addresses.contains(site.machine)) site.machine = current_addresses[site.machine];
    }
  }
  return table;
}

Result<std::string> resolve_added_machine(const std::string& machine, const TokenKey& key) {
  const Result<MachineMessage> reply = exchange_machine_table(machine, key, {});
  if (!reply) {
    return make_error(reply.error().code, "{}: {}; start `poolfs serve --machines` there first",
                      machine, describe_error(reply.error()));
  }
  if (!reply->machine.empty()) return reply->machine;
  return make_error(EINVAL, "{0}: is no local address of its server; give that --this-machine {0}",
                    machine);
}

// The source of a finished move counts, so that the repetition of a removal succeeds.
Result<std::string> resolve_removed_machine(const std::string& machine, const TokenKey& key,
                                            const MachineTable& table) {
  const auto is_known = [&](const std::string& name) {
    return std::ranges::any_of(table.partitions, [&](const PartitionAssignment& assignment) {
      return std::ranges::count(assignment.replicas, name, &ReplicaSite::machine) != 0 ||
             (assignment.source && assignment.source->machine == name);
    });
  };
  const std::string address = TRY(get_replica_address(machine, 0));
  if (is_known(address)) return address;
  const Result<MachineMessage> reply = exchange_machine_table(machine, key, {});
  if (reply && is_known(reply->machine)) return reply->machine;
  return make_error(ENOENT, "{}: is no machine of the pool, which has {}", machine,
                    fmt::join(table.list_machines(), ", "));
}

Result<std::vector<ReplicaSite>> list_planned_targets(MachineTable table,
                                                      const MachineChange& change) {
  std::vector<ReplicaSite> targets;
  std::map<std::string, std::string> machines_by_address;
  for (PartitionAssignment& assignment : table.partitions) {
    if (assignment.is_moving()) finish_move(assignment);
  }
  while (const std::optional<ReplicaMove> move = plan_next_move(table, change)) {
    begin_move(table, *move);
    PartitionAssignment& assignment = table.partitions[move->partition_index];
    targets.push_back(assignment.replicas[assignment.target_index]);
    finish_move(assignment);
  }
  // Machines on one host must not share a port, whichever replicas later moves give them.
  for (const std::string& machine : change.list_final_machines(table)) {
    for (uint32_t index = 0; index < table.first_moved_file_index + table.partitions.size();
         ++index) {
      const auto [entry, is_new] =
          machines_by_address.emplace(TRY(get_replica_address(machine, index)), machine);
      if (is_new) continue;
      return make_error(EINVAL, "{} and {} would both use {}; each needs {} consecutive ports",
                        entry->second, machine, entry->first,
                        table.first_moved_file_index + table.partitions.size());
    }
  }
  return targets;
}

// A partition has no primary for a moment during each handover or failover.
Result<std::vector<MemberReport>> wait_for_primaries(const MachineTable& table,
                                                     const TokenKey& key) {
  for (const auto deadline = std::chrono::steady_clock::now() + kPrimaryTimeout;;) {
    const bool is_last_poll = std::chrono::steady_clock::now() >= deadline;
    std::vector<MemberReport> members = fetch_partition_reports(table, key);
    const auto member = std::ranges::find(members, nullptr, &MemberReport::find_primary);
    if (member == members.end()) return members;
    if (is_last_poll) {
      return make_error(EHOSTDOWN, "partition {} has no primary; `poolfs status` shows each server",
                        member - members.begin());
    }
    std::this_thread::sleep_for(kPollPeriod);
  }
}

// Returns the space that the files of the largest replica take.
uint64_t compute_max_replica_space(std::span<const MemberReport> members) {
  uint64_t size = 0;
  for (const MemberReport& member : members) {
    const ReplicaStatus& primary = *member.find_primary();
    size =
        std::max(size, compute_replica_space(primary.get_required_size(), primary.is_durable != 0));
  }
  return size;
}

// Checks that the server of `machine` can run the replicas at its sites of `targets`.
Result<void> check_server(const std::string& machine, const TokenKey& key, uint64_t active_level,
                          std::span<const ReplicaSite> targets) {
  const StatusRequest request{.process_id = generate_random_id()};
  ControlClient client(machine, key);
  const Result<ReplicaStatus> status = client.fetch_status(request);
  if (!status) return make_silent_machine_error(machine, status.error());
  if (status->highest_level < active_level) {
    return make_error(EPROTONOSUPPORT,
                      "{}: its server supports only levels up to {}, but the pool's active level "
                      "is {}; upgrade it",
                      machine, status->highest_level, active_level);
  }
  for (const ReplicaSite& target : targets) {
    if (target.machine != machine || status->highest_level < kPortProbeLevel) continue;
    const std::string address = target.get_address();
    const Result<MachineMessage> reply =
        send_machine_request(client, {{.probed_port = TRY(split_address(address)).port}, machine});
    if (!reply) return make_silent_machine_error(machine, reply.error());
    if (reply->port_error_code == 0) continue;
    // The server may have the port itself, for a replica that is leaving.
    const Result<ReplicaStatus> owner = ControlClient(address, key).fetch_status(request);
    if (owner && owner->process_id == status->process_id) continue;
    const Error cause{static_cast<int>(reply->port_error_code), ""};
    return make_error(cause.code, "{}: its server cannot open the port for a moved replica: {}",
                      address, describe_error(cause));
  }
  return {};
}

Result<void> check_machine_count(const MachineTable& table, const MachineChange& change) {
  const std::vector<std::string> machines = change.list_final_machines(table);
  if (machines.size() < kMinRingSize) {
    return make_error(EINVAL,
                      "the pool would have {} machines, and needs {}: a third machine decides "
                      "each failover; name a replacement with --add",
                      machines.size(), kMinRingSize);
  }
  if (machines.size() > std::max(table.partitions.size(), table.list_machines().size())) {
    return make_error(
        EINVAL,
        "the pool would have {} machines, but has only {} partitions; create a pool "
        "with more --partitions, and copy the files with `poolfs export` and `import`",
        machines.size(), table.partitions.size());
  }
  return {};
}

Result<void> check_change(const MachineTable& table, const TokenKey& key,
                          const MachineChange& change) {
  TRY(check_machine_count(table, change));
  const std::vector<std::string> machines = change.list_final_machines(table);
  const std::vector<MemberReport> members =
      TRY(fetch_serving_members(table, key, kMachineTableLevel, "a change of its machines"));
  const uint64_t replica_size = compute_max_replica_space(members);
  const std::vector<ReplicaSite> targets = TRY(list_planned_targets(table, change));
  const auto replies = exchange_machine_tables(machines, key, {});
  std::map<uint64_t, std::string> machines_by_process;
  for (size_t index = 0; index < machines.size(); ++index) {
    const std::string& machine = machines[index];
    if (!replies[index]) return make_silent_machine_error(machine, replies[index].error());
    const MachineMessage& reply = *replies[index];
    if (reply.pool_id != 0 && reply.pool_id != table.pool_id) {
      return make_error(EXDEV, "{}: has another pool, with ID {:016x} instead of {:016x}", machine,
                        reply.pool_id, table.pool_id);
    }
    if (const auto [entry, is_new] = machines_by_process.emplace(reply.process_id, machine);
        !is_new) {
      return make_error(EINVAL, "{} and {} are the same machine", entry->second, machine);
    }
    if (!reply.machine.empty() && reply.machine != machine) {
      return make_error(EINVAL,
                        "{0}: its server has the name {1}; start it with --this-machine {0}",
                        machine, reply.machine);
    }
    const uint64_t move_count = std::ranges::count(targets, machine, &ReplicaSite::machine);
    if (const uint64_t needed_size = move_count * replica_size; needed_size > reply.free_bytes) {
      return make_error(ENOSPC, "{}: has {} free, and needs {} for {} further replicas", machine,
                        format_size(reply.free_bytes), format_size(needed_size), move_count);
    }
    TRY(check_server(machine, key, members.front().find_primary()->active_level, targets));
  }
  return {};
}

class MachineChanger {
 public:
  MachineChanger(MachineTable table, const TokenKey& key, const MachineChange& change,
                 const ChangeObserver& observer, ChangeLock& lock)
      : table_(std::move(table)), key_(key), change_(change), observer_(observer), lock_(lock) {}

  Result<MachineTable> run_moves() {
    while (true) {
      publish_table();
      MoveAction action = MoveAction::kAwaitArbiter;
      bool is_moving = false;
      for (uint32_t index = 0; index < table_.partitions.size(); ++index) {
        if (action != MoveAction::kAwaitArbiter || !table_.partitions[index].is_moving()) continue;
        is_moving = true;
        action = TRY(poll_move(index));
      }
      if (action != MoveAction::kAwaitArbiter) continue;
      if (plan_next_move(table_, change_)) {
        TRY(begin_next_move());
      } else if (!is_moving && is_pool_redundant()) {
        return table_;
      }
    }
  }

 private:
  // Also learns of the moves of a concurrent command.
  void publish_table() {
    std::vector<std::string> machines = change_.list_final_machines(table_);
    for (const std::string& machine : table_.list_machines()) {
      if (std::ranges::count(machines, machine) == 0) machines.push_back(machine);
    }
    const auto replies = exchange_machine_tables(machines, key_, table_, kPublicationGracePeriod);
    silent_machines_.clear();
    for (size_t index = 0; index < machines.size(); ++index) {
      if (replies[index]) {
        std::ignore = table_.merge_table(replies[index]->table);
      } else {
        silent_machines_.insert(machines[index]);
      }
    }
  }

  bool is_silent(const std::string& machine) const { return silent_machines_.contains(machine); }

  Result<void> begin_next_move() {
    std::vector<std::string> machines = table_.list_machines();
    std::erase_if(machines, [this](const std::string& machine) {
      return change_.is_removed(machine) && is_silent(machine);
    });
    if (const Result<void> result = lock_.confirm_leases(machines); !result) {
      wait_for_next_poll("waiting for " + describe_error(result.error()));
      return {};
    }
    // Another command may have run while this one was paused beyond its leases.
    const MachineTable earlier_table = table_;
    publish_table();
    TRY(check_machine_count(table_, change_));
    if (table_ == earlier_table) begin_move(table_, plan_next_move(table_, change_).value());
    return {};
  }

  void wait_for_next_poll(const std::string& progress) const {
    observer_.show_progress(progress);
    std::this_thread::sleep_for(kPollPeriod);
  }

  bool is_pool_redundant() const {
    const std::vector<MemberReport> members = fetch_partition_reports(table_, key_);
    const auto member = std::ranges::find_if_not(
        members, [this](const MemberReport& report) { return is_settled(report, table_); });
    if (member == members.end()) return true;
    wait_for_next_poll(
        fmt::format("waiting until partition {} is redundant", member - members.begin()));
    return false;
  }

  // A source that reaches the primary removes its file by itself, and so frees its space.
  bool should_await_source(const MemberReport& member) {
    const auto& [address, status] = member.replicas[2];
    const auto now = std::chrono::steady_clock::now();
    if (!source_deadline_) source_deadline_ = now + kSourceExitTimeout;
    return now < *source_deadline_ && status && status->role != ReplicaRole::kUnreplicated &&
           std::ranges::count(member.find_primary()->peer_addresses, address) != 0;
  }

  std::string describe_wait(const PartitionAssignment& assignment,
                            const MemberReport& member) const {
    std::string state;
    for (const auto& [address, status] : std::span(member.replicas).first(2)) {
      if (!status) {
        state = fmt::format(": waiting for {}: {}", address, describe_error(status.error()));
      } else if (status->role == ReplicaRole::kJoining) {
        state = fmt::format(": {} of {}", format_size(status->synchronized_bytes),
                            format_size(status->get_required_size()));
      }
    }
    if (member.find_primary() == nullptr) state += ": waiting for a primary";
    const std::vector<std::string> arbiters = list_arbiter_machines(table_, assignment);
    if (std::ranges::all_of(arbiters, std::bind_front(&MachineChanger::is_silent, this)))
      state += fmt::format(": waiting for an arbiter on {}", fmt::join(arbiters, " or "));
    return state;
  }

  Result<MoveAction> poll_move(uint32_t partition_index) {
    PartitionAssignment& assignment = table_.partitions[partition_index];
    const MemberAddresses addresses = assignment.list_addresses();
    const MemberReport member =
        fetch_partition_report(table_, partition_index, key_, {.is_from_server = true});
    if (member.replicas.size() < addresses.size() ||
        member.replicas[addresses.size() - 1].address != addresses.back()) {
      return make_error(EINVAL, "two of {} are the same server", fmt::join(addresses, ", "));
    }
    const std::string description = fmt::format(
        "partition {} from {} to {}", partition_index, assignment.source.value().machine,
        assignment.replicas[assignment.target_index].machine);
    MoveStep step = decide_move_step(table_, partition_index, member, change_);
    if (step.action == MoveAction::kFinish && should_await_source(member))
      step = {MoveAction::kWait, assignment};
    if (step.assignment == assignment) {
      wait_for_next_poll("moving a replica of " + description + describe_wait(assignment, member));
      return step.action;
    }
    assignment = step.assignment;
    source_deadline_.reset();
    if (step.action == MoveAction::kFinish)
      observer_.report_step("moved a replica of " + description);
    return step.action;
  }

  MachineTable table_;
  const TokenKey& key_;
  const MachineChange& change_;
  const ChangeObserver& observer_;
  ChangeLock& lock_;
  std::optional<std::chrono::steady_clock::time_point> source_deadline_;
  std::set<std::string> silent_machines_;  // At the latest publication.
};

}  // namespace

Result<std::vector<MemberReport>> fetch_serving_members(const MachineTable& table,
                                                        const TokenKey& key, uint32_t level,
                                                        std::string_view purpose) {
  std::vector<MemberReport> members = TRY(wait_for_primaries(table, key));
  const uint64_t active_level = members.front().find_primary()->active_level;
  if (active_level >= level) return members;
  return make_error(
      EPROTONOSUPPORT,
      "the pool's active level is {}, and {} needs level {}; run `poolfs upgrade --activate`",
      active_level, purpose, level);
}

uint64_t compute_replica_space(uint64_t file_size, bool is_durable) {
  return file_size + file_size / kSpareSizeDivisor +
         (is_durable ? compute_log_capacity(file_size) : 0);
}

tl::unexpected<Error> make_silent_machine_error(const std::string& machine, const Error& cause) {
  return make_error(cause.code,
                    "{}: {}; start its server, or remove it with `poolfs machine remove`", machine,
                    describe_error(cause));
}

Result<MachineTable> load_machine_table(const PoolUrl& url, const TokenKey& key) {
  if (!url.is_ring()) {
    return make_error(EINVAL,
                      "POOL must list the machines of `serve --machines`, as in "
                      "tcp://cache0+cache1+cache2");
  }
  MachineTable table = TRY(fetch_machine_table(url.machines, key));
  if (!table.is_recorded()) return discover_table(url, key);
  TRY(table.merge_table(TRY(fetch_machine_table(table.list_machines(), key))));
  return table;
}

Result<MachineTable> change_machines(const PoolUrl& url, const TokenKey& key, MachineChange change,
                                     const ChangeObserver& observer) {
  ChangeLock lock(TRY(load_machine_table(url, key)).list_machines(), key,
                  [&] { observer.show_progress(kChangeLockProgress); });
  MachineTable table = TRY(load_machine_table(url, key));
  for (std::string& machine : change.added_machines)
    machine = TRY(resolve_added_machine(machine, key));
  for (std::string& machine : change.removed_machines)
    machine = TRY(resolve_removed_machine(machine, key, table));
  for (const std::string& machine : change.added_machines) {
    if (change.is_removed(machine))
      return make_error(EINVAL, "{}: is both added and removed", machine);
  }
  TRY(check_change(table, key, change));
  table = TRY(MachineChanger(std::move(table), key, change, observer, lock).run_moves());
  for (const std::string& machine : change.added_machines) {
    if (std::ranges::count(table.list_machines(), machine) != 0) continue;
    observer.report_step(fmt::format(
        "{} has no replica, since no removed machine had one left for it; repeat any interrupted "
        "removal with `--add {}`",
        machine, machine));
  }
  return table;
}

}  // namespace poolfs
