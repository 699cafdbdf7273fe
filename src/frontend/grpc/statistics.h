#pragma once

#include "common/traffic_meter.h"
#include "frontend/grpc/methods/methods.h"
#include "metrics/metrics_endpoint.h"

namespace poolfs::rpc {

// Thread-safe.
class Statistics {
 public:
  Statistics();

  // `method_index` is kMethods.size() for an unknown method.
  void record_call(size_t method_index, StatusCode code, const Call& call,
                   std::chrono::nanoseconds duration);
  // The result refers to this object.
  MetricSources make_metric_sources();

  TrafficMeter* traffic_meter = nullptr;  // Set before the first call, or never.
  std::atomic<uint64_t> queued_count = 0;

 private:
  static constexpr size_t kCodeCount = static_cast<size_t>(StatusCode::kUnauthenticated) + 1;

  std::vector<MetricSample> collect_samples();

  LatencyHistograms latencies_;
  std::array<std::array<std::atomic<uint64_t>, kCodeCount>, kMethods.size() + 1> call_counts_{};
  std::atomic<uint64_t> received_bytes_ = 0;
  std::atomic<uint64_t> sent_bytes_ = 0;
};

}  // namespace poolfs::rpc
