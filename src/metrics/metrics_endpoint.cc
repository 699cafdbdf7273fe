#include "metrics/metrics_endpoint.h"

#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>
#include <spdlog/spdlog.h>

#include <cmath>

namespace poolfs {
namespace {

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

class Collector final : public prometheus::Collectable {
 public:
  explicit Collector(MetricSources sources) : sources_(std::move(sources)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    std::vector<prometheus::MetricFamily> families;
    if (sources_.latencies != nullptr) {
      families.push_back({sources_.prefix + "request_duration_seconds",
                          "Time from the receipt of a request to its reply",
                          prometheus::MetricType::Histogram,
                          {}});
      for (const auto& snapshot : sources_.latencies->take_snapshots()) {
        families.back().metric.push_back(convert_histogram(snapshot));
      }
    }
    for (const MetricSample& sample : sources_.collect_samples()) add_sample(families, sample);
    return families;
  }

 private:
  void add_sample(std::vector<prometheus::MetricFamily>& families,
                  const MetricSample& sample) const {
    const std::string name = sources_.prefix + sample.name;
    auto family = std::ranges::find(families, name, &prometheus::MetricFamily::name);
    if (family == families.end()) {
      const auto type = name.ends_with("_total") ? prometheus::MetricType::Counter
                                                 : prometheus::MetricType::Gauge;
      family = families.insert(family, {name, sample.help, type, {}});
    }
    prometheus::ClientMetric& metric = family->metric.emplace_back();
    for (const auto& [label, value] : sample.labels) metric.label.push_back({label, value});
    metric.counter.value = metric.gauge.value = static_cast<double>(sample.value) * sample.scale;
  }

  MetricSources sources_;
};

}  // namespace

MetricsEndpoint::MetricsEndpoint() = default;
MetricsEndpoint::~MetricsEndpoint() = default;

Result<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::start(const std::string& listen_address,
                                                                MetricSources sources) {
  // The HTTP server would take a bare port as every interface, and a comma as a list.
  const size_t colon = listen_address.rfind(':');
  if (colon == 0 || colon == std::string::npos || colon + 1 == listen_address.size() ||
      listen_address.find(',') != std::string::npos ||
      listen_address.find_first_not_of("0123456789", colon + 1) != std::string::npos) {
    return make_error(EINVAL, "metrics address \"{}\" is not HOST:PORT", listen_address);
  }
  std::unique_ptr<MetricsEndpoint> endpoint(new MetricsEndpoint());
  try {
    endpoint->exposer_ = std::make_unique<prometheus::Exposer>(listen_address);
  } catch (const std::exception&) {
    return make_error(EADDRNOTAVAIL,
                      "cannot serve metrics on {}: the address is in use, invalid or not local",
                      listen_address);
  }
  endpoint->add_sources(std::move(sources));
  endpoint->url_ = fmt::format("http://{}:{}/metrics", listen_address.substr(0, colon),
                               endpoint->exposer_->GetListeningPorts().front());
  spdlog::info("serving metrics on {}", endpoint->url_);
  return endpoint;
}

void MetricsEndpoint::add_sources(MetricSources sources) {
  exposer_->RegisterCollectable(
      collectors_.emplace_back(std::make_shared<Collector>(std::move(sources))));
}

}  // namespace poolfs
