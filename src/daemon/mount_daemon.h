// The process behind `poolfs mount`: one host of a pool, and the front ends that serve it.
#pragma once

#include <optional>

#include "frontend/access/access_services.h"
#include "frontend/fuse/bypass_handler.h"
#include "frontend/fuse/identity_handler.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/session/kernel_session.h"
#include "frontend/fuse/timed_handler.h"
#include "frontend/grpc/server.h"
#include "frontend/http/server.h"
#include "frontend/run/server/control_service.h"
#include "metrics/mount_monitor.h"

namespace poolfs {

struct MountDaemonOptions {
  std::string mount_point;
  fuse::KernelMountOptions mount_options;
  fuse::TransportChoice transport = fuse::TransportChoice::kAutomatic;
  uint64_t content_cache_size = uint64_t{512} << 20;
  bool should_replace = false;
  std::chrono::milliseconds replace_timeout = std::chrono::minutes(1);
  // An empty address turns each of these off.
  std::string metrics_address;
  http::Options http_options;
  http::Options read_only_http_options;
  rpc::Options grpc_options;
  AccessOptions access_options;
};

class MountDaemon {
 public:
  // Returns once programs can use the mount. Call before starting any thread.
  static Result<std::unique_ptr<MountDaemon>> start(const std::string& pool_location,
                                                    const PoolOptions& pool_options,
                                                    MountDaemonOptions options);

  // Returns after an unmount or a termination signal. Destruction then leaves the pool.
  Result<void> wait_for_end();

 private:
  explicit MountDaemon(MountDaemonOptions options) : options_(std::move(options)) {}

  Result<void> start_components(const std::string& pool_location, const PoolOptions& pool_options);
  Result<void> start_fuse_session(const Attributes& root);
  void end_fuse_session();
  Result<void> start_cache_servers(std::vector<http::Listener> listeners,
                                   std::optional<rpc::Listener> grpc_listener);

  MountDaemonOptions options_;
  std::filesystem::path mount_point_;
  // In the order of startup. Each may refer to earlier ones, and so ends before them.
  http::Statistics http_statistics_;
  rpc::Statistics grpc_statistics_;
  std::unique_ptr<AccessServices> access_;
  std::unique_ptr<FileSystem> file_system_;
  std::jthread token_poller_;
  LatencyHistograms latencies_{fuse::get_opcode_names()};
  std::unique_ptr<MountMonitor> monitor_;
  std::unique_ptr<fuse::KernelMount> mount_;
  std::optional<fuse::PoolHandler> pool_handler_;
  std::optional<run::ControlService> run_service_;
  std::optional<run::CountExport> count_export_;
  std::optional<fuse::BypassHandler> bypass_handler_;
  std::optional<fuse::IdentityHandler> identity_handler_;
  std::optional<fuse::TimedHandler> timed_handler_;
  std::unique_ptr<fuse::KernelSession> session_;
  std::vector<std::unique_ptr<http::Server>> http_servers_;
  std::unique_ptr<rpc::Server> grpc_server_;
};

}  // namespace poolfs
