#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/latency_histograms.h"
#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

namespace http {
class SocketServer;
}

struct MetricSample {
  std::string name;  // A name that ends in "_total" is a counter, and any other is a gauge.
  std::string help;
  uint64_t value = 0;
  std::map<std::string, std::string> labels{};
  double scale = 1;  // Converts `value` to the unit in `name`.
};

struct MetricSources {
  std::string prefix;  // Of every name, such as "poolfs_server_".
  // Exported as request_duration_seconds. Must outlive the endpoint.
  const LatencyHistograms* latencies = nullptr;
  // Called for each scrape, on a thread of the endpoint. Must not wait.
  std::function<std::vector<MetricSample>()> collect_samples;
};

// Serves /metrics over HTTP in the Prometheus text format, until it is destroyed.
class MetricsEndpoint {
 public:
  // `listen_address` is HOST:PORT; port 0 selects a free one. Logs the URL. Starts a thread.
  static Result<std::unique_ptr<MetricsEndpoint>> start(const std::string& listen_address,
                                                        MetricSources sources);
  MetricsEndpoint(const MetricsEndpoint&) = delete;
  MetricsEndpoint& operator=(const MetricsEndpoint&) = delete;
  ~MetricsEndpoint();

  // Exports further metrics, under another prefix.
  void add_sources(MetricSources sources);
  std::string format_metrics();
  const std::string& get_url() const { return url_; }
  // Leaves the socket to another process. Each open connection ends after its next response.
  void stop_accepting();
  bool has_connections() const { return connection_count_ > 0; }

 private:
  MetricsEndpoint();

  std::mutex mutex_;  // Guards `sources_`.
  std::vector<MetricSources> sources_;
  std::string url_;
  std::atomic<uint64_t> connection_count_ = 0;
  std::unique_ptr<http::SocketServer> server_;
};

}  // namespace poolfs
