#include "daemon/mount_daemon.h"

#include <spdlog/spdlog.h>

#include "common/net/socket_address.h"
#include "daemon/daemon_process.h"
#include "daemon/join_formatted_pool.h"
#include "daemon/predecessor.h"
#include "daemon/propagation_barrier.h"
#include "fs/mount_support.h"

namespace poolfs {
namespace {

http::Options make_listener_options(const MountDaemonOptions& daemon_options,
                                    const std::filesystem::path& mount_point) {
  http::Options options = daemon_options.http_options;
  options.mount_point = mount_point;
  options.should_allow_other = daemon_options.mount_options.should_allow_other;
  options.is_read_only |= daemon_options.mount_options.is_read_only;
  return options;
}

}  // namespace

Result<std::unique_ptr<MountDaemon>> MountDaemon::start(const std::string& pool_location,
                                                        const PoolOptions& pool_options,
                                                        MountDaemonOptions options) {
  prepare_daemon_process();
  options.mount_options.source = pool_location.starts_with(kTcpScheme)
                                     ? pool_location
                                     : std::filesystem::absolute(pool_location).native();
  std::unique_ptr<MountDaemon> daemon(new MountDaemon(std::move(options)));
  TRY(daemon->start_components(pool_location, pool_options));
  return daemon;
}

Result<void> MountDaemon::wait_for_end() {
  const FileDescriptor termination_event = TRY(open_termination_event());
  session_->wait_for_end(TRY(open_termination_event(true)).get());
  if (take_retirement_signal()) {
    MetricsEndpoint* metrics = monitor_->get_endpoint();
    if (metrics != nullptr) metrics->stop_accepting();
    for (const auto& server : http_servers_) server->stop_accepting();
    if (grpc_server_) grpc_server_->stop_accepting();
    spdlog::info("replaced on {:?}; serving the remaining bind mounts and HTTP connections",
                 mount_point_.native());
    session_->wait_for_end(termination_event.get());
    if (!wait_for_event(termination_event, {})) end_fuse_session();
    while (!wait_for_event(termination_event, std::chrono::seconds(1)) &&
           (http_statistics_.connection_count > 0 ||
            (grpc_server_ && !grpc_server_->is_drained()) ||
            (metrics != nullptr && metrics->has_connections()))) {
    }
  }
  spdlog::info("unmounting {:?}", mount_point_.native());
  file_system_->begin_leave();
  return {};
}

Result<void> MountDaemon::start_components(const std::string& pool_location,
                                           const PoolOptions& pool_options) {
  if (options_.mount_options.should_allow_idmap) TRY(check_mount_id_map_support());
  std::optional<Predecessor> predecessor;
  if (options_.should_replace)
    predecessor = TRY(Predecessor::claim_mount(options_.mount_point, options_.replace_timeout));
  mount_point_ = predecessor
                     ? predecessor->get_mount_point()
                     : TRY(fuse::prepare_mount_point(options_.mount_point, options_.mount_options));
  access_ = TRY(AccessServices::open(options_.access_options));
  const http::Options listener_options = make_listener_options(options_, mount_point_);
  auto http_listeners =
      TRY(http::open_listeners(listener_options, options_.read_only_http_options, *access_));
  auto grpc_listener = TRY(rpc::Listener::open(options_.grpc_options, listener_options,
                                               options_.read_only_http_options, *access_));
  if (http_listeners.empty() && !grpc_listener && !listener_options.remote_user.empty())
    return make_error(
        EINVAL, "--http-user requires --http-listen, --http-read-only-listen or --grpc-listen");
  // After the listeners, since one that is opened read-only would stay so after `remount,rw`.
  if (predecessor) predecessor->add_restrictions(options_.mount_options);
  // Each step of the startup may wait for a memory server.
  auto join_watcher = exit_on_termination_signal(pool_location);
  const std::shared_ptr<Pool> pool = TRY(open_pool(pool_location, pool_options));
  file_system_ = TRY(join_formatted_pool(pool, pool_options,
                                         {.is_read_only = options_.mount_options.is_read_only,
                                          .caches_pinned_names = true,
                                          .content_cache_size = options_.content_cache_size}));
  join_watcher = {};
  const auto startup_watcher = watch_termination_signals([this] { file_system_->begin_leave(); });
  if (predecessor)
    TRY(predecessor->check_same_pool(*file_system_, TRY(read_pool_status(pool)), pool_location));
  const Attributes root = TRY(file_system_->get_attributes({}, kRootInode));
  token_poller_ = TRY(access_->start_polling(*file_system_));
  monitor_ = TRY(MountMonitor::start(*file_system_, latencies_, options_.metrics_address,
                                     MountSupport::get_space_sample_cost(*file_system_)));
  http_statistics_.traffic_meter = grpc_statistics_.traffic_meter = &monitor_->get_traffic_meter();
  TRY(start_fuse_session(root));
  const std::string& transport = session_->get_transport_description();
  // The transport comes first, since the pool keeps only the start of a long description.
  TRY(monitor_->set_description(
      fmt::format("{} on {}, version {}", transport, mount_point_.native(), POOLFS_VERSION)));
  if (predecessor) {
    TRY(predecessor->wait_until_unused(options_.replace_timeout));
    TRY(predecessor->check_restrictions_unchanged());
    TRY(run_without_propagation(mount_point_, predecessor->get_mount_id(), [&]() -> Result<void> {
      TRY(mount_->attach_beneath());
      TRY(start_cache_servers(std::move(http_listeners), std::move(grpc_listener)));
      return predecessor->retire_daemon(options_.replace_timeout);
    }));
  } else {
    TRY(start_cache_servers(std::move(http_listeners), std::move(grpc_listener)));
  }
  spdlog::info("mounted {:?} on {:?} as host {}, over {}", pool_location, mount_point_.native(),
               file_system_->get_host_index(), transport);
  return {};
}

// A request passes through the handlers in the reverse order of their construction.
Result<void> MountDaemon::start_fuse_session(const Attributes& root) {
  const fuse::KernelMountOptions& mount_options = options_.mount_options;
  mount_ =
      TRY(options_.should_replace ? fuse::KernelMount::create_detached(mount_point_, mount_options)
                                  : fuse::KernelMount::create(mount_point_, mount_options));
  pool_handler_.emplace(*file_system_, root, *mount_);
  run_service_.emplace(
      *file_system_, *pool_handler_,
      run::MountProperties{mount_->get_device_number(), mount_options.should_allow_other,
                           mount_options.has_kernel_permissions()});
  count_export_.emplace(*monitor_, [this] { return run_service_->get_call_counts(); });
  fuse::RequestHandler* handler = &bypass_handler_.emplace(*pool_handler_, *run_service_);
  if (mount_options.should_allow_idmap) {
    handler = &identity_handler_.emplace(*handler, mount_->get_device_number());
  }
  timed_handler_.emplace(*handler, options_.metrics_address.empty() ? nullptr : &latencies_,
                         monitor_->get_error_counts(), monitor_->get_traffic_meter());
  session_ = TRY(fuse::KernelSession::start(*mount_, *timed_handler_, options_.transport,
                                            [this] { pool_handler_->cache_node_directory(); }));
  return {};
}

// The last unmount drops the RELEASE requests that are queued, so only this closes their files.
void MountDaemon::end_fuse_session() {
  const auto watcher = watch_termination_signals([this] { file_system_->begin_leave(); });
  session_.reset();
  timed_handler_.reset();
  identity_handler_.reset();
  bypass_handler_.reset();
  count_export_.reset();
  run_service_.reset();
  pool_handler_.reset();
}

Result<void> MountDaemon::start_cache_servers(std::vector<http::Listener> listeners,
                                              std::optional<rpc::Listener> grpc_listener) {
  for (http::Listener& listener : listeners) {
    http_servers_.push_back(
        TRY(http::Server::start(std::move(listener), *file_system_, http_statistics_)));
  }
  if (!http_servers_.empty()) monitor_->add_metric_sources(http_statistics_.make_metric_sources());
  if (!grpc_listener) return {};
  monitor_->add_metric_sources(grpc_statistics_.make_metric_sources());
  grpc_server_ =
      TRY(rpc::Server::start(std::move(*grpc_listener), *file_system_, grpc_statistics_));
  return {};
}

}  // namespace poolfs
