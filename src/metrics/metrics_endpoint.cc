#include "metrics/metrics_endpoint.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "common/net/socket_address.h"
#include "http_server/socket_server.h"

namespace poolfs {
namespace {

constexpr std::chrono::seconds kIdleTimeout{30};
constexpr size_t kMaxConnectionCount = 64;

prometheus::ClientMetric convert_histogram(const LatencyHistograms::Snapshot& snapshot) {
  prometheus::ClientMetric metric;
  metric.label.push_back({"operation", snapshot.operation});
  metric.histogram.sample_sum = std::chrono::duration<double>(snapshot.sum).count();
  for (size_t bucket = 0; bucket < snapshot.counts.size(); ++bucket) {
    metric.histogram.sample_count += snapshot.counts[bucket];
    const double upper_bound = bucket + 1 == snapshot.counts.size()
                                   ? std::numeric_limits<double>::infinity()
                                   : static_cast<double>(uint64_t{1} << bucket) / 1e6;
    metric.histogram.bucket.push_back({metric.histogram.sample_count, upper_bound});
  }
  return metric;
}

void add_sample(std::vector<prometheus::MetricFamily>& families, const std::string& prefix,
                const MetricSample& sample) {
  const std::string name = prefix + sample.name;
  auto family = std::ranges::find(families, name, &prometheus::MetricFamily::name);
  if (family == families.end()) {
    const auto type =
        name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    family = families.insert(family, {name, sample.help, type, {}});
  }
  prometheus::ClientMetric& metric = family->metric.emplace_back();
  for (const auto& [label, value] : sample.labels) metric.label.push_back({label, value});
  metric.counter.value = metric.gauge.value = static_cast<double>(sample.value) * sample.scale;
}

http::Response make_response(MetricsEndpoint& endpoint, std::string_view path) {
  if (path != "/metrics" && path != "/metrics/")
    return http::make_text_response(http::status::kNotFound, "the only path is /metrics\n");
  return http::make_text_response(http::status::kOk, endpoint.format_metrics(),
                                  "text/plain; version=0.0.4; charset=utf-8");
}

}  // namespace

MetricsEndpoint::MetricsEndpoint()
    : server_(new http::SocketServer(
          {"metrics", /*concurrency=*/1, kMaxConnectionCount, kIdleTimeout, connection_count_,
           [this](const http::RequestHead& head, http::Client&) {
             // A client that kept its connection would delay the exit of a replaced daemon.
             http::Response response = make_response(*this, head.target);
             response.should_close = true;
             return std::make_unique<http::FixedResponse>(std::move(response));
           }})) {}

Result<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::start(const std::string& listen_address,
                                                                MetricSources sources) {
  const auto addresses = resolve_address(listen_address);
  if (!addresses) {
    return make_error(addresses.error().code, "cannot serve metrics on '{}': {}", listen_address,
                      addresses.error().message);
  }
  SocketAddress address = addresses->front();
  auto socket = open_listener(address);
  if (!socket) return make_error(EADDRNOTAVAIL, "cannot serve metrics: {}", socket.error().message);
  std::unique_ptr<MetricsEndpoint> endpoint(new MetricsEndpoint());
  endpoint->add_sources(std::move(sources));
  endpoint->url_ = fmt::format("http://{}/metrics", address.format_text());
  if (auto result = endpoint->server_->start_accepting(std::move(*socket)); !result)
    return add_error_context("cannot serve " + endpoint->url_, result.error());
  spdlog::info("serving metrics on {}", endpoint->url_);
  return endpoint;
}

MetricsEndpoint::~MetricsEndpoint() = default;

void MetricsEndpoint::stop_accepting() { server_->stop_accepting(); }

void MetricsEndpoint::add_sources(MetricSources sources) {
  const std::lock_guard lock(mutex_);
  sources_.push_back(std::move(sources));
}

std::string MetricsEndpoint::format_metrics() {
  std::vector<prometheus::MetricFamily> families;
  add_sample(families, "poolfs_",
             {"build_info", "The version of this process", 1, {{"version", POOLFS_VERSION}}});
  const std::lock_guard lock(mutex_);
  for (const auto& [prefix, latencies, collect_samples] : sources_) {
    if (latencies != nullptr) {
      families.push_back({prefix + "request_duration_seconds",
                          "Time from the receipt of a request to its reply",
                          prometheus::MetricType::Histogram,
                          {}});
      for (const auto& snapshot : latencies->take_snapshots()) {
        families.back().metric.push_back(convert_histogram(snapshot));
      }
    }
    for (const MetricSample& sample : collect_samples()) add_sample(families, prefix, sample);
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace poolfs
