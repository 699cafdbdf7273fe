#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include "cli/command.h"
#include "direct/control_service.h"
#include "fuse/bypass_handler.h"
#include "fuse/pool_handler.h"
#include "fuse/timed_handler.h"
#include "fuse/transport/session.h"
#include "http/server.h"
#include "metrics/mount_monitor.h"
#include "pool/socket_address.h"

namespace poolfs {
namespace {

struct MountArguments {
  PoolArguments pool;
  std::string mount_point;
  std::string transport = "auto";
  uint64_t content_cache_size = uint64_t{512} << 20;
  std::string metrics_address;
  fuse::KernelMountOptions mount_options;
  http::Options http_options;
  http::Options read_only_http_options;
  bool is_foreground = false;
};

Result<std::vector<http::Listener>> open_http_listeners(const MountArguments& arguments,
                                                        const std::filesystem::path& mount_point) {
  std::array all_options = {arguments.http_options, arguments.read_only_http_options};
  all_options.back().is_read_only = true;
  all_options.back().token_option = "--http-read-only-token-file";
  // Both listeners together must leave hazard slots to the mount.
  all_options.back().max_connection_count /= 2;
  std::vector<http::Listener> listeners;
  for (http::Options& options : all_options) {
    if (options.listen_address.empty()) continue;
    options.remote_user = arguments.http_options.remote_user;
    options.mount_point = mount_point;
    options.should_allow_other = arguments.mount_options.should_allow_other;
    options.is_read_only |= arguments.mount_options.is_read_only;
    listeners.push_back(TRY(http::Listener::open(std::move(options))));
  }
  if (listeners.empty() && !arguments.http_options.remote_user.empty()) {
    return make_error(EINVAL, "--http-user requires --http-listen or --http-read-only-listen");
  }
  if (listeners.size() == 2 &&
      listeners[0].access_control.admits_changes_from(listeners[1].access_control)) {
    return make_error(EINVAL,
                      "the clients of --http-read-only-listen could write through --http-listen; "
                      "set --http-token-file to a token that they do not have");
  }
  return listeners;
}

// Serves the mount until it ends. Calls `on_ready` once programs can use it.
Result<int> run_mount(MountArguments& arguments, const std::function<Result<void>()>& on_ready) {
  fuse::prepare_daemon_process();
  fuse::KernelMountOptions& options = arguments.mount_options;
  const std::string& location = arguments.pool.location;
  options.source =
      location.starts_with(kTcpScheme) ? location : std::filesystem::absolute(location).native();
  const auto mount_point = TRY(fuse::prepare_mount_point(arguments.mount_point, options));
  auto http_listeners = TRY(open_http_listeners(arguments, mount_point));
  http::Statistics http_statistics;
  // Each step of the startup may wait for a memory server.
  auto join_watcher = fuse::watch_termination_signals([&] {
    spdlog::error("a signal ended the wait to join {:?}", location);
    _exit(EXIT_FAILURE);
  });
  const auto file_system =
      TRY(FileSystem::join(TRY(open_pool(location, arguments.pool.options)),
                           {.is_read_only = options.is_read_only,
                            .caches_pinned_names = true,
                            .content_cache_size = arguments.content_cache_size}));
  join_watcher = {};
  auto startup_watcher = fuse::watch_termination_signals([&] { file_system->begin_leave(); });
  const Attributes root = TRY(file_system->get_attributes({}, kRootInode));
  LatencyHistograms latencies(fuse::get_opcode_names());
  const auto monitor = TRY(MountMonitor::start(*file_system, latencies, arguments.metrics_address));

  const auto mount = TRY(fuse::KernelMount::create(mount_point, options));
  fuse::PoolHandler pool_handler(*file_system, root, *mount);
  direct::ControlService run_service(
      *file_system, pool_handler,
      {mount->get_device_number(), options.should_allow_other, options.has_kernel_permissions()});
  const direct::CountExport count_export(*monitor,
                                         [&run_service] { return run_service.get_call_counts(); });
  fuse::BypassHandler bypass_handler(*file_system, pool_handler, run_service);
  fuse::TimedHandler timed_handler(bypass_handler, latencies, monitor->get_timed_out_count());
  fuse::RequestHandler& handler = arguments.metrics_address.empty()
                                      ? static_cast<fuse::RequestHandler&>(bypass_handler)
                                      : timed_handler;
  const auto session = TRY(
      fuse::Session::start(*mount, handler, fuse::get_transport_choices().at(arguments.transport)));
  const std::string& transport = session->get_transport_description();
  // The transport comes first, since the pool keeps only the start of a long description.
  TRY(file_system->set_description(fmt::format("{} on {}", transport, mount_point.native())));
  std::vector<std::unique_ptr<http::Server>> http_servers(http_listeners.size());
  for (size_t index = 0; index < http_servers.size(); ++index) {
    http_servers[index] =
        TRY(http::Server::start(std::move(http_listeners[index]), *file_system, http_statistics));
  }
  if (!http_servers.empty()) monitor->add_metric_sources(http_statistics.make_metric_sources());
  spdlog::info("mounted {:?} on {:?} as host {}, over {}", location, mount_point.native(),
               file_system->get_host_index(), transport);
  startup_watcher = {};
  TRY(on_ready());
  TRY(session->wait_for_end());
  spdlog::info("unmounting {:?}", mount_point.native());
  file_system->begin_leave();
  return kExitSuccess;
}

// Returns the open descriptors besides the standard streams. A daemon that kept them would hold its
// caller's file locks and pipes for the life of the mount.
std::vector<FileDescriptor> adopt_inherited_descriptors() {
  std::vector<FileDescriptor> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor > STDERR_FILENO && (fcntl(descriptor, F_GETFD) & FD_CLOEXEC) == 0) {
      descriptors.emplace_back(descriptor);
    }
  }
  return descriptors;
}

// Releases the terminal, the caller's pipes and the working directory, and lets the parent exit.
Result<void> detach_from_parent(FileDescriptor ready_pipe) {
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  if (!null_device.is_valid() || chdir("/") != 0) return make_system_error("cannot detach");
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device.get(), stream);
  }
  if (write(ready_pipe.get(), "", 1) != 1) return make_system_error("cannot notify the parent");
  return {};
}

// The daemon prints its own error, since it shares stderr until it is ready.
Result<int> wait_for_daemon(pid_t pid, const FileDescriptor& ready_pipe) {
  char byte = 0;
  if (read(ready_pipe.get(), &byte, 1) == 1) return kExitSuccess;
  int status = 0;
  if (waitpid(pid, &status, 0) < 0) return make_system_error("waitpid");
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  return make_error(EIO, "the mount daemon was ended by signal {}", WTERMSIG(status));
}

// Forks first, because threads do not survive a fork.
Result<int> run_mount_in_background(MountArguments& arguments) {
  // Kept until the mount is ready, since --token-file may name one.
  std::vector<FileDescriptor> inherited_descriptors = adopt_inherited_descriptors();
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_system_error("pipe");
  FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  const pid_t pid = fork();
  if (pid < 0) return make_system_error("fork");
  if (pid > 0) {
    write_end.reset();
    return wait_for_daemon(pid, read_end);
  }
  read_end.reset();
  setsid();
  spdlog::default_logger()->sinks().push_back(
      std::make_shared<spdlog::sinks::syslog_sink_mt>("poolfs", LOG_PID, LOG_DAEMON, false));
  return run_mount(arguments, [&] {
    inherited_descriptors.clear();
    return detach_from_parent(std::move(write_end));
  });
}

void add_http_options(CLI::App& command, http::Options& options, http::Options& read_only_options) {
  CLI::Option* listen =
      command
          .add_option("--http-listen", options.listen_address,
                      "Serve the cache trees over HTTP, to ccache, Bazel, Gradle and sccache. A "
                      "URL's path is the path below the mount point")
          ->type_name("HOST:PORT");
  command
      .add_option("--http-token-file", options.token_file,
                  "File with the secret that HTTP clients must send, as Bearer token or as "
                  "password. Required for any address but loopback")
      ->type_name("FILE")
      ->needs(listen);
  command
      .add_option("--http-user", options.remote_user,
                  "The user that HTTP clients on other machines act as (default: the daemon's, "
                  "or nobody if that is root). A local client always acts as its own user")
      ->type_name("USER");
  command
      .add_flag("--http-read-only", options.is_read_only,
                "Refuse every change over HTTP. Hits still count as use")
      ->needs(listen);
  CLI::Option* read_only_listen =
      command
          .add_option("--http-read-only-listen", read_only_options.listen_address,
                      "A further HTTP address, for untrusted jobs, that refuses every change. "
                      "--http-listen then needs a token")
          ->type_name("HOST:PORT");
  command
      .add_option("--http-read-only-token-file", read_only_options.token_file,
                  "Like --http-token-file, for --http-read-only-listen")
      ->type_name("FILE")
      ->needs(read_only_listen);
}

void define_mount(CLI::App& program) {
  auto arguments = std::make_shared<MountArguments>();
  CLI::App& command =
      add_command(program, "mount", "Join a pool as a host, and mount its file system",
                  "poolfs mount /dev/shm/pool /mnt/pool\n"
                  "poolfs mount tcp://server:7468 /mnt/pool --token-file /etc/poolfs/token");
  add_pool_arguments(command, arguments->pool);
  command.add_option("MOUNTPOINT", arguments->mount_point, "An existing directory")->required();
  command.add_flag("--foreground", arguments->is_foreground,
                   "Do not detach, and log to stderr instead of syslog");
  command.add_flag("--allow-other", arguments->mount_options.should_allow_other,
                   "Let all users use the mount, subject to file permissions");
  command.add_flag(
      "--default-permissions", arguments->mount_options.should_force_kernel_permissions,
      "Have the kernel check permissions too, as --allow-other always does, at twice the requests");
  // Hidden. Refusing the option would fail a line of /etc/fstab at the next boot.
  command
      .add_flag_callback("--coalesce",
                         [] { spdlog::warn("coalescing is automatic; remove --coalesce"); })
      ->group("");
  command.add_flag("--read-only", arguments->mount_options.is_read_only,
                   "Refuse every change with EROFS");
  add_size_option(command, "--content-cache", arguments->content_cache_size,
                  "Memory for copies of cache entries from a memory server, rounded down to a "
                  "power of two, and at least 32M");
  command
      .add_option(
          "--fuse-transport", arguments->transport,
          "How the kernel delivers requests: /dev/fuse (dev), io_uring (uring), or io_uring "
          "where it is enabled (auto)")
      ->check(CLI::IsMember(fuse::get_transport_choices()))
      ->capture_default_str();
  add_reconnect_timeout_option(command, arguments->pool.options);
  add_http_options(command, arguments->http_options, arguments->read_only_http_options);
  add_metrics_option(command, arguments->metrics_address);
  set_action(command, [arguments] {
    return arguments->is_foreground ? run_mount(*arguments, [] { return Result<void>(); })
                                    : run_mount_in_background(*arguments);
  });
}

const CommandRegistration kRegistration(define_mount);

}  // namespace
}  // namespace poolfs
