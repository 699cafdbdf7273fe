#include "metrics/metrics_endpoint.h"

#include <microhttpd.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "common/net/release_listener.h"
#include "common/net/socket_address.h"

namespace poolfs {
namespace {

constexpr unsigned kIdleTimeoutSeconds = 30;
constexpr unsigned kMaxConnectionCount = 64;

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

MHD_Result queue_response(MetricsEndpoint& endpoint, MHD_Connection* connection,
                          std::string_view path) {
  const bool is_found = path == "/metrics" || path == "/metrics/";
  std::string text = is_found ? endpoint.format_metrics() : "the only path is /metrics\n";
  const std::unique_ptr<MHD_Response, decltype(&MHD_destroy_response)> response(
      MHD_create_response_from_buffer(text.size(), text.data(), MHD_RESPMEM_MUST_COPY),
      MHD_destroy_response);
  if (!response) return MHD_NO;
  MHD_add_response_header(response.get(), MHD_HTTP_HEADER_CONTENT_TYPE,
                          "text/plain; version=0.0.4; charset=utf-8");
  if (!endpoint.is_accepting())
    MHD_add_response_header(response.get(), MHD_HTTP_HEADER_CONNECTION, "close");
  return MHD_queue_response(connection, is_found ? MHD_HTTP_OK : MHD_HTTP_NOT_FOUND,
                            response.get());
}

// An exception that reached libmicrohttpd would end the process. MHD_NO closes the connection.
MHD_Result handle_request(void* endpoint, MHD_Connection* connection, const char* path, const char*,
                          const char*, const char*, size_t*, void**) {
  try {
    return queue_response(*static_cast<MetricsEndpoint*>(endpoint), connection, path);
  } catch (const std::exception& error) {
    spdlog::error("cannot answer a request for metrics: {}", error.what());
    return MHD_NO;
  }
}

void count_connection(void* count, MHD_Connection*, void**, MHD_ConnectionNotificationCode event) {
  *static_cast<std::atomic<int>*>(count) += event == MHD_CONNECTION_NOTIFY_STARTED ? 1 : -1;
}

}  // namespace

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
  // clang-format off
  endpoint->daemon_ = MHD_start_daemon(
      MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_ITC,
      0, nullptr, nullptr, &handle_request, endpoint.get(),
      MHD_OPTION_LISTEN_SOCKET, socket->release(),
      MHD_OPTION_CONNECTION_LIMIT, kMaxConnectionCount,
      MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutSeconds,
      MHD_OPTION_NOTIFY_CONNECTION, &count_connection, &endpoint->connection_count_,
      MHD_OPTION_END);
  // clang-format on
  if (endpoint->daemon_ == nullptr) return make_system_error("cannot serve " + endpoint->url_);
  spdlog::info("serving metrics on {}", endpoint->url_);
  return endpoint;
}

MetricsEndpoint::~MetricsEndpoint() {
  if (daemon_ != nullptr) MHD_stop_daemon(daemon_);
}

void MetricsEndpoint::stop_accepting() {
  if (is_accepting_.exchange(false))
    unused_listener_ = release_listener(MHD_quiesce_daemon(daemon_));
}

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
