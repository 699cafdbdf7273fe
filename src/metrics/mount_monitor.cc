#include "metrics/mount_monitor.h"

#include <spdlog/spdlog.h>

#include <random>

#include "common/thread/interruptible_sleep.h"
#include "fs/mount_support.h"
#include "metrics/cache_metrics.h"

namespace poolfs {
namespace {

constexpr std::chrono::seconds kSampleInterval{5};
// A sample of the space reads 200 kB of a pool for 256 hosts.
constexpr uint32_t kIntervalsPerRemoteSpaceSample = 4;

}  // namespace

MountMonitor::MountMonitor(FileSystem& file_system)
    : file_system_(file_system),
      traffic_meter_(MountSupport::start_traffic_recording(file_system)) {}

Result<std::unique_ptr<MountMonitor>> MountMonitor::start(FileSystem& file_system,
                                                          const LatencyHistograms& latencies,
                                                          const std::string& metrics_address,
                                                          uint32_t sample_cost) {
  std::unique_ptr<MountMonitor> monitor(new MountMonitor(file_system));
  if (!metrics_address.empty()) {
    MetricSources sources = {
        .prefix = "poolfs_mount_",
        .latencies = &latencies,
        .collect_samples = std::bind_front(&MountMonitor::collect_samples, monitor.get())};
    monitor->endpoint_ = TRY(MetricsEndpoint::start(metrics_address, std::move(sources)));
  }
  monitor->has_endpoint_ = !metrics_address.empty();
  monitor->sampler_ =
      std::jthread(std::bind_front(&MountMonitor::run_sampler, monitor.get(), sample_cost));
  return monitor;
}

void MountMonitor::run_sampler(uint32_t sample_cost, const std::stop_token& stop_token) {
  const uint32_t period =
      file_system_.is_remote() ? kIntervalsPerRemoteSpaceSample * sample_cost : 1;
  // The hosts of a large farm, which start together, must not all take a costly sample at once.
  uint32_t count = sample_cost > 1 && !has_endpoint_ ? std::random_device()() % period : 0;
  SpaceWarnings warnings;
  std::string stored_failures;
  do {
    if (count++ % period == 0) sample_space(warnings, stop_token);
    sample_trees_and_errors(stored_failures, stop_token);
  } while (sleep_unless_stopped(kSampleInterval, stop_token));
}

void MountMonitor::sample_space(SpaceWarnings& warnings, const std::stop_token& stop_token) {
  const auto spaces = MountSupport::load_partition_spaces(file_system_, {.stop_token = stop_token});
  if (spaces) {
    for (const std::string& warning : warnings.update_usage(*spaces)) spdlog::warn("{}", warning);
  }
  std::optional<Usage> host_records;
  if (has_endpoint_ && spaces) {
    const auto usage =
        MountSupport::load_host_record_usage(file_system_, {.stop_token = stop_token});
    if (usage) host_records = *usage;
  }
  const std::lock_guard lock(mutex_);
  host_records_ = host_records;
  partition_spaces_ = spaces.value_or(std::vector<SpaceUsage>());
}

Result<void> MountMonitor::set_description(const std::string& description) {
  TRY(file_system_.set_description(description));
  const std::lock_guard lock(mutex_);
  description_ = description;
  return {};
}

std::string MountMonitor::format_failures() const {
  std::string text;
  for (const int code : kSeriousErrors) {
    if (const uint64_t count = errors_.counts[code]) {
      text += fmt::format(", {}: {}", strerrorname_np(code), count);
    }
  }
  uint64_t outage_count = 0;
  for (const ServerStatus& server : file_system_.get_server_statuses()) {
    outage_count += server.outage_count;
  }
  return outage_count == 0 ? text : fmt::format("{}, outages: {}", text, outage_count);
}

void MountMonitor::sample_trees_and_errors(std::string& stored_failures,
                                           const std::stop_token& stop_token) {
  auto trees = has_endpoint_ ? file_system_.get_cache_trees({.stop_token = stop_token})
                             : std::vector<CacheTreeStatus>();
  std::unique_lock lock(mutex_);
  trees_ = std::move(trees).value_or(std::vector<CacheTreeStatus>());
  const std::string description = description_;
  lock.unlock();
  const std::string failures = format_failures();
  if (failures != stored_failures && !description.empty() && !stop_token.stop_requested() &&
      file_system_.set_description(description + failures)) {
    stored_failures = failures;
  }
}

std::vector<MetricSample> MountMonitor::collect_samples() {
  std::vector<MetricSample> samples;
  for (size_t index = 0; index < kCounterCount; ++index) {
    const auto counter = static_cast<Counter>(index);
    samples.push_back({fmt::format("{}_total", get_counter_name(counter)),
                       "Events on this host since it joined the pool",
                       file_system_.get_counter(counter)});
  }
  samples.push_back({"host_index", "Index of this host in status", file_system_.get_host_index()});
  samples.push_back({"timed_out_requests_total", "Requests that failed after --reconnect-timeout",
                     errors_.timed_out_count});
  for (int code = 1; code < std::ssize(errors_.counts); ++code) {
    const char* name = strerrorname_np(code);
    // An alert sees the first error only if the series exists before it.
    if (name != nullptr && (errors_.counts[code] > 0 || is_serious_error(code))) {
      samples.push_back({"errors_total",
                         "FUSE requests that failed, except with ENOENT",
                         errors_.counts[code],
                         {{"errno", name}}});
    }
  }
  for (const ServerStatus& server : file_system_.get_server_statuses()) {
    const std::map<std::string, std::string> labels = {{"server", server.url}};
    samples.push_back({"server_connected", "0 during an outage", server.is_connected, labels});
    samples.push_back(
        {"server_timed_out", "1 while requests fail at once", server.is_timed_out, labels});
    samples.push_back({"server_outages_total", "Outages that began", server.outage_count, labels});
    samples.push_back({"server_outage_seconds_total", "Duration of all outages so far",
                       static_cast<uint64_t>(server.outage_duration.count()), labels, 1e-3});
    for (const auto& [address, time] : server.round_trips) {
      samples.push_back({"server_round_trip_seconds",
                         "Moving average of the round-trip time of small requests",
                         static_cast<uint64_t>(time.count()),
                         {{"address", address}, {"server", server.url}},
                         1e-6});
    }
  }
  const std::lock_guard lock(mutex_);
  for (const CacheTreeStatus& tree : trees_) add_cache_samples(tree, samples);
  if (host_records_) {
    samples.push_back({"host_records", "The pool's limit of hosts", host_records_->capacity});
    samples.push_back({"free_host_records", "Host records that no live or failed host has",
                       host_records_->capacity - host_records_->used});
  }
  if (partition_spaces_.empty()) return samples;
  for (const SpaceResource& resource : kSpaceResources) {
    const Usage usage = sum_usage(partition_spaces_, resource);
    const SpaceUsage& fullest =
        partition_spaces_[find_fullest_partition(partition_spaces_, resource)];
    const std::map<std::string, std::string> labels = {{"resource", resource.name}};
    samples.push_back({"space_capacity", "Units in the pool", usage.capacity, labels});
    samples.push_back({"space_used", "Units in use in the pool", usage.used, labels});
    samples.push_back({"space_max_used_ratio",
                       "Used share of the fullest partition, or of a pool without partitions",
                       static_cast<uint64_t>(get_used_percent(fullest.*resource.usage) * 100),
                       labels, 1e-4});
  }
  return samples;
}

}  // namespace poolfs
