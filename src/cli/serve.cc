#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdio>

#include "cli/command.h"
#include "common/descriptor_limit.h"
#include "fs/pool_member.h"
#include "metrics/metrics_endpoint.h"
#include "server/memory_server.h"
#include "txn/channel.h"

namespace poolfs {
namespace {

struct ServeArguments {
  std::string pool_path;
  ServerOptions options;
  std::string metrics_address;
};

MetricSources make_metric_sources(const ServerStatistics& statistics) {
  const auto collect_samples = [&statistics]() -> std::vector<MetricSample> {
    return {
        {"connections", "Open connections", statistics.connection_count},
        {"rejected_connections_total",
         "Connections closed for a wrong token or user, a malformed frame or an unfinished "
         "handshake",
         statistics.rejected_connection_count},
        {"revocations_total", "Revocations of a host", statistics.revocation_count},
        {"batches_total", "Executed batches", statistics.batch_count},
        {"operations_total", "Operations in executed batches", statistics.operation_count},
        {"received_bytes_total", "Bytes of requests", statistics.received_bytes},
        {"sent_bytes_total", "Bytes of responses", statistics.sent_bytes},
    };
  };
  return {.prefix = "poolfs_server_",
          .latencies = &statistics.batch_latencies,
          .collect_samples = collect_samples};
}

Result<int> run_serve(const ServeArguments& arguments) {
  if (arguments.pool_path.starts_with(kTcpScheme)) {
    return make_error(EINVAL,
                      "{}: POOL must be a file or DAX device; give the address with --listen",
                      arguments.pool_path);
  }
  // Blocked before any thread starts, so that only sigwait receives them.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  TRY(raise_descriptor_limit());  // Every host has up to a few dozen connections.
  const auto pool = TRY(MappedPool::open_path(arguments.pool_path));
  ServerOptions options = arguments.options;
  // check-fabric needs a server for a zero-filled pool. Every other client refuses such a pool.
  const auto attachment = attach_pool(pool, get_system_environment());
  options.is_formatted = attachment || read_member_label(*pool);
  if (!options.is_formatted) {
    const auto superblock = fetch_unchecked_superblock(*pool);
    if (superblock && superblock->needs_upgrade()) return tl::make_unexpected(attachment.error());
    spdlog::warn("{}", describe_error(attachment.error()));
  }
  const auto server = TRY(MemoryServer::start(pool, options));
  const ServerStatistics& statistics = server->get_statistics();
  std::unique_ptr<MetricsEndpoint> metrics_endpoint;
  if (!arguments.metrics_address.empty()) {
    metrics_endpoint =
        TRY(MetricsEndpoint::start(arguments.metrics_address, make_metric_sources(statistics)));
  }
  fmt::print("listening on {}\n", server->get_url());
  std::fflush(stdout);

  int signal_number = 0;
  sigwait(&signals, &signal_number);
  spdlog::info("stopping after {} batches, {} bytes received and {} bytes sent",
               statistics.batch_count.load(), statistics.received_bytes.load(),
               statistics.sent_bytes.load());
  return kExitSuccess;
}

void define_serve(CLI::App& program) {
  const auto arguments = std::make_shared<ServeArguments>();
  CLI::App& command = add_command(
      program, "serve", "Let other machines mount a pool over TCP",
      "poolfs serve /dev/shm/pool --listen 0.0.0.0:7468 --token-file /etc/poolfs/token");
  command.add_option("POOL", arguments->pool_path, "Pool file or DAX device")->required();
  command
      .add_option("--listen", arguments->options.listen_address,
                  "Address to listen on; port 0 selects a free port")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command
      .add_option(
          "--token-file", arguments->options.token_file,
          "File with the secret that clients must know. Without it, the server listens only "
          "on loopback, and admits only root and the owner of the pool")
      ->type_name("FILE");
  add_count_option(command, "--threads", arguments->options.thread_count, {1, 1024},
                   "Number of threads that execute batches (default: one per core, up to 16)");
  add_metrics_option(command, arguments->metrics_address);
  set_action(command, [arguments] { return run_serve(*arguments); });
}

const CommandRegistration kRegistration(define_serve);

}  // namespace
}  // namespace poolfs
