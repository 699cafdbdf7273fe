#include "frontend/grpc/statistics.h"

namespace poolfs::rpc {
namespace {

std::vector<std::string> list_method_names() {
  std::vector<std::string> names;
  names.reserve(kMethods.size() + 1);
  for (const Method& method : kMethods) names.emplace_back(method.get_name());
  names.emplace_back("other");
  return names;
}

bool is_serious_status(StatusCode code) {
  return code == StatusCode::kResourceExhausted || code == StatusCode::kUnavailable;
}

}  // namespace

Statistics::Statistics() : latencies_(list_method_names()) {}

void Statistics::record_call(size_t method_index, StatusCode code, const Call& call,
                             std::chrono::nanoseconds duration) {
  latencies_.record_latency(method_index, duration);
  ++call_counts_[method_index][static_cast<size_t>(code)];
  received_bytes_ += call.received_size;
  sent_bytes_ += call.sent_size;
  if (traffic_meter == nullptr) return;
  traffic_meter->record_request(duration, call.received_size + call.sent_size,
                                is_serious_status(code));
}

MetricSources Statistics::make_metric_sources() {
  return {.prefix = "poolfs_grpc_",
          .latencies = &latencies_,
          .collect_samples = std::bind_front(&Statistics::collect_samples, this)};
}

std::vector<MetricSample> Statistics::collect_samples() {
  std::vector<MetricSample> samples = {
      {"queued_requests", "Accesses to the pool that wait for admission", queued_count},
      {"received_bytes_total", "Bytes of request messages", received_bytes_},
      {"served_bytes_total", "Bytes of response messages", sent_bytes_}};
  const std::vector<std::string> names = list_method_names();
  for (size_t index = 0; index < names.size(); ++index) {
    for (size_t code = 0; code < kCodeCount; ++code) {
      // An alert sees the first error only if the series exists before it.
      if (call_counts_[index][code] == 0 && !is_serious_status(static_cast<StatusCode>(code)))
        continue;
      samples.push_back({"responses_total",
                         "Calls by method and status code",
                         call_counts_[index][code],
                         {{"method", names[index]}, {"code", std::to_string(code)}}});
    }
  }
  return samples;
}

}  // namespace poolfs::rpc
