#include "frontend/http/statistics.h"

namespace poolfs::http {
namespace {

// Those of kSeriousErrors, and of an overload.
constexpr std::array<unsigned, 4> kSeriousStatuses = {413, 500, 503, 507};

}  // namespace

void Statistics::record_response(Method method, const Response& response, uint64_t received_size,
                                 std::chrono::nanoseconds latency) {
  latencies_.record_latency(static_cast<size_t>(method), latency);
  const bool is_hit = method == Method::kGet && (response.status == status::kOk ||
                                                 response.status == status::kPartialContent);
  const uint64_t served_size = is_hit ? response.size : 0;
  if (traffic_meter != nullptr) {
    traffic_meter->record_request(latency, received_size + served_size,
                                  std::ranges::count(kSeriousStatuses, response.status) > 0);
  }
  const std::lock_guard lock(mutex_);
  ++response_counts_[{method, response.status}];
  response_bytes_ += served_size;
}

void Statistics::record_action_lookup(const Response& response) {
  if (response.status == status::kOk) ++action_hit_count_;
  if (response.status == status::kNotFound) ++action_miss_count_;
}

MetricSources Statistics::make_metric_sources() {
  return {.prefix = "poolfs_http_",
          .latencies = &latencies_,
          .collect_samples = std::bind_front(&Statistics::collect_samples, this)};
}

std::vector<MetricSample> Statistics::collect_samples() {
  const std::lock_guard lock(mutex_);
  std::vector<MetricSample> samples = {
      {"action_hits_total", "GET requests that found an action result", action_hit_count_},
      {"action_misses_total", "GET requests that found no action result", action_miss_count_},
      {"connections", "Open connections", connection_count},
      {"overload_refusals_total", "Requests that got 503 because their queue was too long",
       overload_refusal_count},
      {"queued_requests", "Requests that wait for admission", queued_count},
      {"received_bytes_total", "Bytes of request bodies", received_bytes},
      {"served_bytes_total", "Sizes of the objects and ranges that GET requests found",
       response_bytes_}};
  // An alert sees the first error only if the series exists before it.
  for (size_t index = 0; index < kMethodNames.size(); ++index) {
    for (const unsigned code : kSeriousStatuses)
      response_counts_.try_emplace({static_cast<Method>(index), code});
  }
  for (const auto& [key, count] : response_counts_) {
    samples.push_back({"responses_total",
                       "Responses by method and status code",
                       count,
                       {{"method", std::string(kMethodNames[static_cast<size_t>(key.first)])},
                        {"code", std::to_string(key.second)}}});
  }
  return samples;
}

}  // namespace poolfs::http
