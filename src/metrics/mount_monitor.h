#pragma once

#include <mutex>
#include <optional>
#include <thread>

#include "metrics/metrics_endpoint.h"
#include "poolfs/file_system.h"

namespace poolfs {

// Samples the space of a mounted pool, warns before it fills, and serves the metrics of the mount.
// A scrape gets the latest sample, so it is answered while the memory server is unreachable.
class MountMonitor {
 public:
  // An empty `metrics_address` serves no metrics. The other arguments must outlive the monitor.
  // Starts threads.
  static Result<std::unique_ptr<MountMonitor>> start(FileSystem& file_system,
                                                     const LatencyHistograms& latencies,
                                                     const std::string& metrics_address);

  void add_metric_sources(MetricSources sources) {
    if (endpoint_) endpoint_->add_sources(std::move(sources));
  }
  std::atomic<uint64_t>& get_timed_out_count() { return timed_out_count_; }

 private:
  explicit MountMonitor(FileSystem& file_system) : file_system_(file_system) {}

  void sample_space(const std::stop_token& stop_token);
  std::vector<MetricSample> collect_samples();

  FileSystem& file_system_;
  std::atomic<uint64_t> timed_out_count_ = 0;
  std::mutex mutex_;
  std::optional<SpaceUsage> space_;
  std::jthread sampler_;
  std::unique_ptr<MetricsEndpoint> endpoint_;
};

}  // namespace poolfs
