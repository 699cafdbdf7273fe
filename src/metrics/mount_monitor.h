#pragma once

#include <mutex>
#include <optional>
#include <thread>

#include "common/error_counts.h"
#include "common/traffic_meter.h"
#include "metrics/metrics_endpoint.h"
#include "metrics/space_warnings.h"
#include "poolfs/file_system.h"

namespace poolfs {

// Samples the space of a mounted pool, warns before it fills, and serves the metrics of the mount.
// A scrape gets the latest sample, so it is answered while the memory server is unreachable.
class MountMonitor {
 public:
  // An empty `metrics_address` serves no metrics. The other arguments must outlive the monitor.
  // Starts a thread. A `sample_cost` above 1 makes the samples of the space that much rarer.
  static Result<std::unique_ptr<MountMonitor>> start(FileSystem& file_system,
                                                     const LatencyHistograms& latencies,
                                                     const std::string& metrics_address,
                                                     uint32_t sample_cost = 1);

  void add_metric_sources(MetricSources sources) {
    if (endpoint_) endpoint_->add_sources(std::move(sources));
  }
  // Null without a metrics address.
  MetricsEndpoint* get_endpoint() const { return endpoint_.get(); }
  ErrorCounts& get_error_counts() { return errors_; }
  TrafficMeter& get_traffic_meter() { return traffic_meter_; }
  // Like FileSystem::set_description(). Each later sample appends the counts of serious errors.
  Result<void> set_description(const std::string& description);

 private:
  explicit MountMonitor(FileSystem& file_system);

  void run_sampler(uint32_t sample_cost, const std::stop_token& stop_token);
  void sample_space(SpaceWarnings& warnings, const std::stop_token& stop_token);
  void sample_trees_and_errors(std::string& stored_failures, const std::stop_token& stop_token);
  std::string format_failures() const;
  std::vector<MetricSample> collect_samples();

  FileSystem& file_system_;
  TrafficMeter& traffic_meter_;
  ErrorCounts errors_;
  bool has_endpoint_ = false;
  std::mutex mutex_;  // Guards the next four members.
  std::string description_;
  std::vector<SpaceUsage> partition_spaces_;  // Empty if the latest sample has failed.
  std::optional<Usage> host_records_;
  std::vector<CacheTreeStatus> trees_;
  std::jthread sampler_;
  std::unique_ptr<MetricsEndpoint> endpoint_;
};

}  // namespace poolfs
