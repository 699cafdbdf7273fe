#include "simulation/cluster/cluster.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "admin/admin.h"
#include "admin/mkfs/format_pool.h"
#include "image/image_writer.h"
#include "simulation/model/base_image.h"

namespace poolfs::simulation {
namespace {

constexpr uint64_t kMaxStepCount = 4'000'000;

// `options` set every count, so the size does not depend on the upper bound.
Superblock plan_pool(const ClusterOptions& cluster_options) {
  constexpr uint64_t kMaxPoolSize = 1 << 30;
  FormatOptions options = cluster_options.format;
  options.image_size = get_base_image(cluster_options.has_base_content).get_size();
  return plan_superblock(kMaxPoolSize, options, 0).value();
}

uint64_t compute_memory_size(const Superblock& superblock) {
  if (superblock.is_partitioned())
    return compute_partitioned_memory_size(superblock.compute_layout()->get_partition_map());
  return to_integer(superblock.compute_layout()->get_end());
}

// Records whether an outage overlaps its lifetime.
class MembershipChange {
 public:
  explicit MembershipChange(Host& host)
      : host_(host),
        ended_outage_count_(host.process.get_outage_count() - (host.process.has_outage() ? 1 : 0)) {
  }
  MembershipChange(const MembershipChange&) = delete;
  MembershipChange& operator=(const MembershipChange&) = delete;
  ~MembershipChange() {
    host_.may_have_abandoned_record |= host_.process.get_outage_count() != ended_outage_count_;
  }

 private:
  Host& host_;
  uint64_t ended_outage_count_;
};

}  // namespace

Statistics& Statistics::operator+=(const Statistics& other) {
  for (size_t index = 0; index < kCounterCount; ++index) counters[index] += other.counters[index];
  for (const auto& [name, count] : other.coverage) coverage[name] += count;
  step_count += other.step_count;
  operation_count += other.operation_count;
  unknown_outcome_count += other.unknown_outcome_count;
  return *this;
}

Cluster::Cluster(ClusterOptions options)
    : memory_(compute_memory_size(plan_pool(options)) / sizeof(Word)),
      initial_state_(create_initial_state(get_base_image(options.has_base_content))),
      simulator_(std::as_writable_bytes(std::span(memory_)), make_simulator_options(options)) {
  // Expiry and fencing are logged as warnings, and happen in most simulations.
  static std::once_flag log_level_flag;
  std::call_once(log_level_flag, [] { spdlog::set_level(spdlog::level::off); });
  const ImagePlan& image = get_base_image(options.has_base_content);
  options.format.image_size = image.get_size();
  options.format.is_zero_filled = true;
  Process& controller = simulator_.get_controller();
  const Result<void> result = format_pool(
      controller.get_pool(), options.format,
      [&](Region region) { return write_image(image, *controller.get_pool(), region); },
      controller);
  if (!result) throw std::runtime_error("format_pool: " + describe_error(result.error()));

  monitor_.emplace(simulator_.get_memory(), options.should_poison,
                   [this](const HostRecord& record) { handle_host_record(record); });
  simulator_.set_cas_observer([this](PoolOffset offset, Word old_word, Word new_word) {
    report_error(monitor_->observe_cas(offset, old_word, new_word));
  });
  simulator_.set_store_observer([this](uint64_t incarnation, PoolOffset offset, uint64_t length) {
    report_error(monitor_->check_plain_store(incarnation, offset, length));
  });
}

Cluster::~Cluster() { simulator_.shut_down(); }

SimulatorOptions Cluster::make_simulator_options(const ClusterOptions& cluster_options) {
  SimulatorOptions options = cluster_options.simulator;
  const Superblock superblock = plan_pool(cluster_options);
  options.partitions = superblock.compute_layout()->get_partition_map();
  options.describe_offset = [this](PoolOffset offset) {
    return monitor_ ? monitor_->describe_offset(offset) : std::to_string(to_integer(offset));
  };
  return options;
}

Host& Cluster::add_host(uint32_t machine_index) {
  const auto number = static_cast<uint32_t>(hosts_.size());
  if (number == kMaxHostCount) throw std::length_error("the model supports 64 hosts");
  return hosts_.emplace_back(number,
                             simulator_.add_process(fmt::format("host{}", number), machine_index));
}

Result<void> Cluster::join_host(Host& host) {
  simulator_.trace_event("JOIN");
  const MembershipChange change(host);
  host.file_system = TRY(
      FileSystem::join(host.process.get_pool(), {.updates_access_time = false,
                                                 .image_cache_size = 0,
                                                 .read_ahead_size = 0,
                                                 .has_maintenance_thread = false,
                                                 .environment = &host.process,
                                                 .caches_pinned_names = host.caches_pinned_names}));
  return {};
}

void Cluster::leave_host(Host& host) {
  if (!host.file_system) return;
  simulator_.trace_event("LEAVE");
  const MembershipChange change(host);
  for (size_t index = 0; index < kCounterCount; ++index) {
    statistics_.counters[index] += host.file_system->get_counter(static_cast<Counter>(index));
  }
  host.file_system.reset();
}

void Cluster::crash_host(Host& host, CrashKind kind) {
  host.process.crash(kind);
  mark_host_expired(host);
}

void Cluster::fence_records(const Process* owner, Process& operator_process) {
  // Recovery is joining and leaving.
  std::optional<MembershipChange> change;
  for (Host& host : hosts_) {
    if (&host.process == &operator_process) change.emplace(host);
  }
  const Result<PoolStatus> status = read_pool_status(operator_process.get_pool());
  if (!status) return;
  for (const HostStatus& record : status->hosts) {
    const Process* actual_owner = simulator_.find_incarnation_owner(record.incarnation);
    const bool is_abandoned = std::ranges::any_of(hosts_, [&](const Host& host) {
      return &host.process == actual_owner && host.may_have_abandoned_record;
    });
    const bool has_ended = actual_owner->has_crashed() || is_abandoned ||
                           record.state == HostState::kFenced || record.state == HostState::kDead;
    if (owner == nullptr ? !has_ended : actual_owner != owner) continue;
    simulator_.trace_event("FENCE {}", actual_owner->get_name());
    // A refusal is legal: another host may have recovered the record and reused it meanwhile.
    const auto result = poolfs::fence_host(operator_process.get_pool(), record.index,
                                           {.is_powered_off = true}, operator_process);
    simulator_.trace_event("FENCE: {}", result ? "ok" : describe_error(result.error()));
  }
}

void Cluster::run_maintenance(Host& host) {
  simulator_.trace_event("MAINTENANCE");
  const uint64_t expiry_count = host.expiry_count;
  const Result<void> result = host.file_system->run_maintenance();
  check_background_result(host, "run_maintenance", result);
  if (result && host.is_expired && host.expiry_count == expiry_count &&
      !host.process.has_crashed()) {
    host.is_expired = false;
    record_event(host, OperationKind::kRenewLease);
  }
}

void Cluster::expire_other_hosts(Host& host) {
  for (int64_t tick = 0; tick < kLeaseTicks + 2; ++tick) {
    run_maintenance(host);
    host.process.sleep_for(kTickInterval);
  }
}

void Cluster::reclaim_space(Host& host) {
  simulator_.trace_event("RECLAIM");
  check_background_result(host, "reclaim_space", host.file_system->reclaim_space());
}

HistoryEntry& Cluster::record_call(const Host& host, Operation operation) {
  HistoryEntry& entry =
      history_.emplace_back(HistoryEntry{.id = static_cast<OperationId>(history_.size()),
                                         .host = host.number,
                                         .operation = std::move(operation),
                                         .call_time = ++history_time_,
                                         .is_remote = simulator_.get_options().is_remote});
  if (simulator_.is_tracing()) simulator_.trace_event("CALL {}", format_call(entry));
  return entry;
}

void Cluster::record_return(const Host& host, HistoryEntry& entry, Outcome outcome) {
  // A fenced host has lost all its locks, and refuses calls on their handles without any effect.
  if (host.was_fenced && outcome.error_message.find("lock on inode") != std::string::npos)
    outcome.error = ENOLCK;
  const bool is_call = entry.operation.kind < OperationKind::kExpireHost;
  if (is_call && (host.process.has_crashed() || outcome.is_outage ||
                  (host.was_fenced && outcome.error == EIO))) {
    ++statistics_.unknown_outcome_count;
    entry.has_timed_out = outcome.is_outage;
    entry.abort_time = ++history_time_;
  } else {
    entry.outcome = std::move(outcome);
    entry.return_time = ++history_time_;
  }
  if (simulator_.is_tracing()) {
    simulator_.trace_event("RETURN {} -> {}", format_call(entry), format_outcome(entry));
  }
}

void Cluster::report_failure(std::string message) {
  simulator_.trace_event("FAILURE {}", message);
  if (!failure_) failure_ = std::move(message);
}

void Cluster::run_fibers() {
  if (simulator_.run_fibers(kMaxStepCount)) return;
  report_failure(fmt::format("no progress: not finished after {} steps", kMaxStepCount));
  simulator_.shut_down();
}

void Cluster::report_error(const Result<void>& result) {
  if (!result) report_failure(describe_error(result.error()));
}

Statistics Cluster::get_statistics() {
  statistics_.step_count = simulator_.get_scheduler().get_step_count();
  statistics_.operation_count = history_.size();
  statistics_.coverage = count_covered_calls(history_);
  statistics_.coverage["dependent_reads"] = simulator_.get_dependent_read_count();
  return statistics_;
}

void Cluster::handle_host_record(const HostRecord& record) {
  if (record.state == HostState::kLive || record.state == HostState::kFree) return;
  for (Host& host : hosts_) {
    if (&host.process != simulator_.find_incarnation_owner(record.incarnation)) continue;
    host.was_fenced |= !record.is_joined();
    mark_host_expired(host);
  }
}

void Cluster::mark_host_expired(Host& host) {
  ++host.expiry_count;
  if (!std::exchange(host.is_expired, true)) record_event(host, OperationKind::kExpireHost);
}

void Cluster::record_event(const Host& host, OperationKind kind) {
  record_return(host, record_call(host, {.kind = kind}), {});
}

void Cluster::check_background_result(const Host& host, std::string_view task,
                                      const Result<void>& result) {
  if (result || host.process.has_crashed() || host.was_fenced) return;
  if (result.error().is_outage && host.process.get_outage_count() > 0) return;
  report_failure(fmt::format("host{}: {}: {}", host.number, task, describe_error(result.error())));
}

}  // namespace poolfs::simulation
