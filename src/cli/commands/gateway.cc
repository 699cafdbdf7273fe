#include "cli/listener_options.h"
#include "daemon/gateway_daemon.h"

namespace poolfs {
namespace {

struct GatewayArguments {
  PoolArguments pool;
  GatewayOptions gateway;
};

void define_gateway(CLI::App& program) {
  auto arguments = std::make_shared<GatewayArguments>();
  GatewayOptions& options = arguments->gateway;
  CLI::App& command =
      add_command(program, "gateway",
                  "Join a pool as a host, and serve its cache trees over HTTP and gRPC. Needs no "
                  "mount, root or "
                  "/dev/fuse, and runs in the foreground",
                  "poolfs gateway tcp://server:7468 --token-file /etc/poolfs/token --http-listen "
                  "127.0.0.1:7470");
  add_pool_arguments(command, arguments->pool);
  add_http_options(command, options.http_options, options.read_only_http_options);
  add_grpc_options(command, options.grpc_options);
  add_access_options(command, options.access_options);
  command.add_flag("--allow-other", options.http_options.should_allow_other,
                   "Serve the other users of this machine too, subject to file permissions");
  add_duration_option(command, "--shutdown-timeout", options.shutdown_timeout,
                      "After SIGTERM, how long to wait for the requests in progress");
  add_content_cache_option(command, options.content_cache_size);
  add_reconnect_timeout_option(command, arguments->pool.options);
  add_metrics_option(command, options.metrics_address);
  set_action(command, [arguments]() -> Result<int> {
    TRY(run_gateway(arguments->pool.location, arguments->pool.options, arguments->gateway));
    return kExitSuccess;
  });
}

const CommandRegistration kRegistration(define_gateway);

}  // namespace
}  // namespace poolfs
