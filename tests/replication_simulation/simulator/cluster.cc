#include "replication_simulation/simulator/cluster.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "tools/replicas/replication_report.h"

namespace poolfs::replication_simulation {
namespace {

constexpr Duration kRedundancyTimeout = 10s;
constexpr Duration kGrowthPollPeriod = 50ms;

auto get_protocol_state(const ReplicaStatus& status) {
  return std::tuple(status.state_id, status.record.state, status.record.log_id,
                    status.record.partner_id, status.is_staging, status.handover_reason,
                    status.is_claiming, status.has_valid_ticket, status.backup_log_id,
                    status.join_log_id, status.synchronized_bytes == status.get_required_size(),
                    status.allocated_size, status.required_size);
}

}  // namespace

Cluster::Cluster(uint64_t seed, ClusterOptions options, TraceWriter write_trace)
    : options_(std::move(options)), network_(seed, std::move(write_trace)) {
  spdlog::set_level(spdlog::level::off);
  while (arbiter_addresses_.size() < options_.arbiter_count) {
    arbiter_addresses_.push_back(fmt::format("arbiter{}", arbiter_addresses_.size()));
    add_machine(arbiter_addresses_.back(), "");
  }
  std::vector<std::string> addresses = {"server0", "server1"};
  add_machine(addresses[0], addresses[1]).format_file();
  add_machine(addresses[1], addresses[0]);
  for (auto& [address, machine] : machines_) machine.start_process();
  for (size_t count = 0; count < options_.spare_count; ++count) {
    addresses.push_back(fmt::format("server{}", addresses.size()));
    add_machine(addresses.back(), addresses[0]);
  }
  for (const HostOptions& host : options_.hosts) {
    hosts_.emplace_back(network_, machines_, workload_, addresses, host);
  }
}

Cluster::~Cluster() {
  for (auto& [address, machine] : machines_) machine.stop_process();
}

ServerMachine& Cluster::add_machine(const std::string& address, const std::string& peer_address) {
  MachineOptions options{options_.replica, arbiter_addresses_, options_.layout.get_file_size(),
                         options_.is_durable};
  if (options_.layout.added_count != 0) options.max_file_size = options_.layout.get_grown_size();
  options.replica.own_address = address;
  options.replica.peer_address = peer_address;
  options.replica.prefers_primary_role = options_.has_preferred_primary && address != "server1";
  return machines_.try_emplace(address, network_, machines_, options).first->second;
}

ServerMachine& Cluster::add_replica(const std::string& peer_address) {
  const size_t index = machines_.size() - arbiter_addresses_.size();
  ServerMachine& machine = add_machine(fmt::format("server{}", index), peer_address);
  machine.start_process();
  return machine;
}

void Cluster::request_growth() {
  if (workload_.usable_count == options_.layout.register_count) return;
  for (auto& [address, machine] : machines_) {
    if (!machine.has_replica()) continue;
    machine.receive_request(
        operator_node_, request_owner_,
        make_frame(FrameType::kGrowthRequest, GrowthRequest{options_.layout.get_grown_size()}),
        [](const Result<Frame>&) {});
  }
  schedule_growth(kGrowthPollPeriod);
}

void Cluster::schedule_growth(Duration delay) {
  network_.start_timer(operator_node_, request_owner_, delay, [this] { request_growth(); });
}

// True if the size word is raised in the latest primary, and in each replica that has its ticket.
bool Cluster::is_growth_confirmed() const {
  const auto statuses = std::views::values(statuses_);
  const auto has_grown = [this](const ReplicaStatus& status) {
    return status.required_size == options_.layout.get_grown_size();
  };
  return std::ranges::any_of(statuses, [&](const ReplicaStatus& primary) {
    const auto may_discard_growth = [&](const ReplicaStatus& other) {
      const bool is_target = other.record.log_id == primary.backup_log_id ||
                             other.record.log_id == primary.join_log_id;
      const bool has_ticket =
          other.role == ReplicaRole::kBackup || other.role == ReplicaRole::kCandidate;
      const bool is_handing_over =
          other.role == ReplicaRole::kSuspended && other.record.log_id + 1 == primary.record.log_id;
      return !has_grown(other) && (other.record.term > primary.record.term ||
                                   (is_target && has_ticket) || is_handing_over);
    };
    return primary.is_serving() && has_grown(primary) &&
           std::ranges::none_of(statuses, may_discard_growth);
  });
}

void Cluster::inspect_replicas() {
  step_count_ = 0;
  bool has_changed = false;
  for (const auto& [address, machine] : machines_) {
    step_count_ += machine.get_step_count();
    if (!machine.has_replica()) continue;
    if (!machine.is_running()) {
      has_changed |= statuses_.erase(address) != 0;
      continue;
    }
    const uint64_t step_count = machine.get_step_count();
    if (std::exchange(inspected_step_counts_[&machine], step_count) != step_count) {
      ReplicaStatus& status = statuses_[address];
      const ReplicaStatus previous = std::exchange(status, *machine.get_status());
      has_changed |= get_protocol_state(status) != get_protocol_state(previous);
      if (previous.backup_log_id != 0 && status.has_valid_ticket > previous.has_valid_ticket) {
        network_.count_event("ticket is valid again");
      }
      if (status.role == ReplicaRole::kJoining && status.record.is_complete() &&
          status.is_staging == 0 && (previous.is_staging != 0 || !previous.record.is_complete())) {
        network_.count_event("a copy ends without a ticket");
      }
      if (previous.is_staging != 0 && status.record.state == FileState::kIncomplete)
        network_.count_event("a copy exceeds the staged size");
      if (status.backup_log_id != 0 && status.backup_log_id != status.record.log_id &&
          move_log_ids_.insert(status.record.log_id).second) {
        network_.count_event("has two backups");
      }
    }
  }
  if (!has_changed) return;
  transition_steps_.push_back(step_count_);
  if (options_.layout.added_count != 0 && is_growth_confirmed())
    workload_.usable_count = options_.layout.register_count;
  const auto is_sole = [](const auto& entry) {
    const ReplicaStatus& status = entry.second;
    return status.role == ReplicaRole::kPrimary && status.record.state == FileState::kSole;
  };
  if (std::ranges::count_if(statuses_, is_sole) > 1) {
    network_.record_check(make_error(EIO, "two primaries are sole"));
  }
}

std::optional<RedundantPair> Cluster::find_redundant_pair() {
  MemberReport report;
  for (const auto& [address, status] : statuses_) report.replicas.push_back({address, status});
  if (!report.is_redundant()) return std::nullopt;
  RedundantPair pair;
  for (const auto& [address, status] : report.replicas) {
    if (&*status == report.find_primary()) pair.primary = &machines_.at(address);
    if (&*status == report.find_backup()) pair.backup = &machines_.at(address);
  }
  return pair;
}

void Cluster::promote_replica(std::span<ServerMachine* const> machines, bool is_forced) {
  MemberReport report;
  for (ServerMachine* machine : machines) {
    if (!machine->has_replica()) continue;
    const bool is_responsive = machine->is_running() && !machine->get_node().is_paused;
    report.replicas.push_back({machine->get_address(), make_error(ETIMEDOUT)});
    if (is_responsive) report.replicas.back().status = *machine->get_status();
  }
  const auto plan = plan_promotion(report, is_forced);
  if (!plan || report.find_primary() != nullptr) return;
  machines_.at(plan->first)
      .receive_request(operator_node_, {}, make_frame(FrameType::kPromotion, plan->second), {});
}

std::vector<ServerMachine*> Cluster::list_machines() {
  std::vector<ServerMachine*> machines;
  for (auto& [address, machine] : machines_) machines.push_back(&machine);
  return machines;
}

bool Cluster::has_primary() const {
  return std::ranges::any_of(statuses_,
                             [](const auto& entry) { return entry.second.is_serving(); });
}

Result<void> Cluster::run_until(const std::function<bool()>& is_done, Duration timeout,
                                std::string_view description) {
  const Duration deadline = network_.get_time() + timeout;
  for (inspect_replicas(); network_.get_check_result() && !is_done(); inspect_replicas()) {
    if (network_.get_time() > deadline) {
      network_.record_check(
          make_error(ETIMEDOUT, "waited {} ms for {}", timeout / 1ms, description));
    }
    network_.run_event();
  }
  return network_.get_check_result();
}

Result<void> Cluster::run_for(Duration duration) {
  const Duration end_time = network_.get_time() + duration;
  return run_until([&] { return network_.get_time() >= end_time; }, duration, "the clock");
}

Result<void> Cluster::wait_for_service(Duration timeout) {
  const auto has_succeeded = [start_time = network_.get_time()](const Host& host) {
    return host.get_last_success_time() > start_time;
  };
  return run_until([&] { return std::ranges::all_of(hosts_, has_succeeded); }, timeout,
                   "a successful call of every host");
}

Result<RedundantPair> Cluster::wait_for_redundancy() {
  std::optional<RedundantPair> pair;
  size_t transition_count = SIZE_MAX;
  const auto is_redundant = [&] {
    if (std::exchange(transition_count, transition_steps_.size()) != transition_steps_.size()) {
      pair = find_redundant_pair();
    }
    return pair.has_value();
  };
  TRY(run_until(is_redundant, kRedundancyTimeout, "redundancy"));
  return *pair;
}

Result<void> Cluster::check_equal_files() {
  for (Host& host : hosts_) host.get_node().is_paused = true;
  const auto are_files_equal = [&]() -> Result<bool> {
    TRY(run_for(10ms));
    const RedundantPair pair = TRY(wait_for_redundancy());
    return TRY(pair.primary->copy_shared_content()) == TRY(pair.backup->copy_shared_content());
  };
  for (const Duration deadline = network_.get_time() + 2s; !TRY(are_files_equal());) {
    if (network_.get_time() > deadline) return make_error(EIO, "the idle replicas' files differ");
  }
  for (Host& host : hosts_) host.get_node().is_paused = false;
  network_.retry_blocked_events();
  return {};
}

}  // namespace poolfs::replication_simulation
