#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include "cli/listener_options.h"
#include "daemon/mount_daemon.h"
#include "pool/pool_url.h"

namespace poolfs {
namespace {

struct MountArguments {
  PoolArguments pool;
  MountDaemonOptions daemon;
  std::string transport = "auto";
  std::optional<bool> should_presume_lookups;
  bool is_foreground = false;
};

bool is_network_location(const std::string& location) {
  if (!location.starts_with(kTcpScheme)) return false;
  const Result<PoolUrl> url = parse_pool_url(location);
  return url && std::ranges::none_of(std::array{"127.", "[::1]:", "localhost:"}, [&](auto prefix) {
           return url->members.front().front().starts_with(prefix);
         });
}

// Serves the mount until it ends. Calls `on_ready` once programs can use it.
Result<int> run_mount(MountArguments& arguments, const std::function<Result<void>()>& on_ready) {
  arguments.daemon.transport = fuse::get_transport_choices().at(arguments.transport);
  arguments.daemon.mount_options.should_presume_lookups =
      arguments.should_presume_lookups.value_or(is_network_location(arguments.pool.location));
  const auto daemon =
      TRY(MountDaemon::start(arguments.pool.location, arguments.pool.options, arguments.daemon));
  TRY(on_ready());
  TRY(daemon->wait_for_end());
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

void define_mount(CLI::App& program) {
  auto arguments = std::make_shared<MountArguments>();
  CLI::App& command =
      add_command(program, "mount", "Join a pool as a host, and mount its file system",
                  "poolfs mount /dev/shm/pool /mnt/pool\n"
                  "poolfs mount tcp://server:7468 /mnt/pool --token-file /etc/poolfs/token");
  add_pool_arguments(command, arguments->pool);
  command.add_option("MOUNTPOINT", arguments->daemon.mount_point, "An existing directory")
      ->required();
  command.add_flag("--foreground", arguments->is_foreground,
                   "Do not detach, and log to stderr instead of syslog");
  CLI::Option* replace =
      command.add_flag("--replace", arguments->daemon.should_replace,
                       "Take the mount point and the listeners over from the running daemon, which "
                       "serves its bind mounts until they end. Needs root and Linux 6.5");
  add_duration_option(command, "--replace-timeout", arguments->daemon.replace_timeout,
                      "How long to wait for an instant at which no program uses the mount point")
      ->needs(replace);
  CLI::Option* allow_other =
      command.add_flag("--allow-other", arguments->daemon.mount_options.should_allow_other,
                       "Let all users use the mount, subject to file permissions");
  command
      .add_flag("--allow-idmap", arguments->daemon.mount_options.should_allow_idmap,
                "Permit id-mapped bind mounts, for containers. Needs root and Linux 6.15")
      ->needs(allow_other);
  command.add_flag(
      "--default-permissions", arguments->daemon.mount_options.should_force_kernel_permissions,
      "Have the kernel check permissions too, as --allow-other always does, at twice the requests");
  // Hidden. Refusing the option would fail a line of /etc/fstab at the next boot.
  command
      .add_flag_callback("--coalesce",
                         [] { spdlog::warn("coalescing is automatic; remove --coalesce"); })
      ->group("");
  command.add_flag("--read-only", arguments->daemon.mount_options.is_read_only,
                   "Refuse every change with EROFS");
  command.add_flag("--noexec", arguments->daemon.mount_options.is_no_execute,
                   "Refuse to run the mount's programs");
  command.add_flag("--nosymfollow", arguments->daemon.mount_options.is_no_symlink_follow,
                   "Refuse to follow the mount's symbolic links");
  add_content_cache_option(command, arguments->daemon.content_cache_size);
  command
      .add_option("--fuse-transport", arguments->transport,
                  "How the kernel delivers requests. auto uses io_uring where it is enabled, and "
                  "otherwise /dev/fuse")
      ->check(CLI::IsMember(fuse::get_transport_choices()))
      ->capture_default_str();
  command
      .add_option("--presume-lookups", arguments->should_presume_lookups,
                  "Save the round trips for the lookups of a create or rename (default: yes for a "
                  "memory server whose address is not loopback)")
      ->type_name("yes|no");
  add_reconnect_timeout_option(command, arguments->pool.options);
  add_http_options(command, arguments->daemon.http_options,
                   arguments->daemon.read_only_http_options);
  add_grpc_options(command, arguments->daemon.grpc_options);
  add_access_options(command, arguments->daemon.access_options);
  add_metrics_option(command, arguments->daemon.metrics_address);
  set_action(command, [arguments] {
    return arguments->is_foreground ? run_mount(*arguments, [] { return Result<void>(); })
                                    : run_mount_in_background(*arguments);
  });
}

const CommandRegistration kRegistration(define_mount);

}  // namespace
}  // namespace poolfs
