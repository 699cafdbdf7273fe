#pragma once

#include <atomic>
#include <mutex>

#include "common/traffic_meter.h"
#include "frontend/http/methods/request.h"
#include "metrics/metrics_endpoint.h"

namespace poolfs::http {

// Thread-safe.
class Statistics {
 public:
  void record_response(Method method, const Response& response, uint64_t received_size,
                       std::chrono::nanoseconds latency);
  void record_action_lookup(const Response& response);
  // The result refers to this object.
  MetricSources make_metric_sources();

  TrafficMeter* traffic_meter = nullptr;  // Set before the first request, or never.
  std::atomic<uint64_t> connection_count = 0;
  std::atomic<uint64_t> overload_refusal_count = 0;
  std::atomic<uint64_t> queued_count = 0;
  std::atomic<uint64_t> received_bytes = 0;

 private:
  std::vector<MetricSample> collect_samples();

  std::atomic<uint64_t> action_hit_count_ = 0;
  std::atomic<uint64_t> action_miss_count_ = 0;
  LatencyHistograms latencies_{{kMethodNames.begin(), kMethodNames.end()}};
  std::mutex mutex_;  // Guards the members below.
  std::map<std::pair<Method, unsigned>, uint64_t> response_counts_;
  uint64_t response_bytes_ = 0;
};

}  // namespace poolfs::http
