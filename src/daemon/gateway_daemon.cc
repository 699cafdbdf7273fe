#include "daemon/gateway_daemon.h"

#include <spdlog/spdlog.h>

#include "daemon/daemon_process.h"
#include "daemon/join_formatted_pool.h"
#include "frontend/access/access_services.h"
#include "frontend/grpc/server.h"
#include "frontend/http/server.h"
#include "fs/mount_support.h"
#include "metrics/mount_monitor.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kShutdownPollInterval{10};

using Servers = std::vector<std::unique_ptr<http::Server>>;

void finish_requests(const Servers& servers, rpc::Server* grpc_server,
                     std::chrono::milliseconds timeout) {
  if (grpc_server != nullptr) grpc_server->stop_accepting();
  for (const auto& server : servers) server->stop_accepting();
  spdlog::info("stopping; finishing the requests in progress");
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    size_t request_count = 0;
    for (const auto& server : servers) request_count += server->count_active_requests();
    const bool has_grpc_clients = grpc_server != nullptr && !grpc_server->is_drained();
    if (request_count == 0 && !has_grpc_clients) return;
    if (std::chrono::steady_clock::now() >= deadline)
      return spdlog::warn("aborting {} requests{} after the shutdown timeout", request_count,
                          has_grpc_clients ? " and all gRPC calls" : "");
    std::this_thread::sleep_for(kShutdownPollInterval);
  }
}

}  // namespace

Result<void> run_gateway(const std::string& pool_location, const PoolOptions& pool_options,
                         const GatewayOptions& options) {
  prepare_daemon_process();
  const auto access = TRY(AccessServices::open(options.access_options));
  std::vector<http::Listener> listeners =
      TRY(http::open_listeners(options.http_options, options.read_only_http_options, *access));
  auto grpc_listener = TRY(rpc::Listener::open(options.grpc_options, options.http_options,
                                               options.read_only_http_options, *access));
  if (listeners.empty() && !grpc_listener)
    return make_error(EINVAL,
                      "a gateway needs --http-listen, --http-read-only-listen or --grpc-listen");
  const FileDescriptor termination_event = TRY(open_termination_event());

  http::Statistics statistics;
  rpc::Statistics grpc_statistics;
  const LatencyHistograms mount_latencies({});
  auto join_watcher = exit_on_termination_signal(pool_location);
  const auto file_system =
      TRY(join_formatted_pool(TRY(open_pool(pool_location, pool_options)), pool_options,
                              {.content_cache_size = options.content_cache_size}));
  const auto monitor =
      TRY(MountMonitor::start(*file_system, mount_latencies, options.metrics_address,
                              MountSupport::get_space_sample_cost(*file_system)));
  statistics.traffic_meter = grpc_statistics.traffic_meter = &monitor->get_traffic_meter();
  monitor->add_metric_sources(statistics.make_metric_sources());
  TRY(monitor->set_description(
      fmt::format("gateway on {}, version {}",
                  listeners.empty() ? grpc_listener->url : listeners.front().url, POOLFS_VERSION)));
  const std::jthread token_poller = TRY(access->start_polling(*file_system));
  join_watcher = {};

  Servers servers;
  for (http::Listener& listener : listeners)
    servers.push_back(TRY(http::Server::start(std::move(listener), *file_system, statistics)));
  std::unique_ptr<rpc::Server> grpc_server;
  if (grpc_listener) {
    monitor->add_metric_sources(grpc_statistics.make_metric_sources());
    grpc_server = TRY(rpc::Server::start(std::move(*grpc_listener), *file_system, grpc_statistics));
  }
  spdlog::info("joined {:?} as host {}", pool_location, file_system->get_host_index());
  while (!wait_for_event(termination_event, std::chrono::hours(1))) {
  }
  finish_requests(servers, grpc_server.get(), options.shutdown_timeout);
  file_system->begin_leave();
  return {};
}

}  // namespace poolfs
