#include "tools/cluster/cluster.h"

#include "admin/mkfs/new_pool_file.h"
#include "admin/pool_member.h"
#include "cli/mkfs_options.h"
#include "frontend/fuse/session/kernel_session.h"
#include "poolfs/types.h"

namespace poolfs {
namespace {

// mkfs derives --max-hosts from the pool size, which may give fewer than --hosts.
constexpr uint32_t kSmallestDefaultMaxHosts = 8;

struct UpArguments {
  std::string directory;
  std::string transport;
  std::string fuse_transport = "auto";
  ClusterOptions cluster;
  uint32_t replica_count = 0;
  MakePoolOptions pool{.size = uint64_t{2} << 30};
  std::vector<const CLI::Option*> mkfs_options;
};

struct RestartArguments {
  std::string directory;
  uint32_t host_index = 0;
  bool is_server = false;
  uint32_t member_index = 0;
  uint32_t replica_index = 0;
};

// Either copy of member 0 may be absent or damaged.
uint32_t read_member_count(const Cluster& cluster) {
  for (const uint32_t replica_index : {0, 1}) {
    const auto pool = open_pool(cluster.get_pool_path(0, replica_index));
    if (const auto label = pool ? read_member_label(**pool) : std::nullopt)
      return label->geometry.member_count;
  }
  return 1;
}

Result<ServerCounts> initialize_pool(const UpArguments& arguments, const Cluster& cluster) {
  const std::filesystem::path path = cluster.get_pool_path();
  const bool has_second_copy = exists(cluster.get_pool_path(0, 1));
  const bool should_create =
      (!exists(path) && !has_second_copy) ||
      std::ranges::any_of(arguments.mkfs_options,
                          [](const CLI::Option* option) { return option->count() > 0; });
  const uint32_t default_replica_count = has_second_copy && !should_create ? 2 : 1;
  const ServerCounts counts{
      should_create ? arguments.pool.partition_count : read_member_count(cluster),
      arguments.replica_count != 0 ? arguments.replica_count : default_replica_count};
  if (const uint32_t count = counts.member_count * counts.replica_count;
      count > 1 && arguments.transport == "mmap") {
    return make_error(EINVAL, "a pool on {} servers needs --transport tcp", count);
  }
  if (!should_create) return counts;
  if (has_second_copy && !arguments.pool.should_overwrite)
    return make_overwrite_error(cluster.get_pool_path(0, 1));
  TRY(run_mkfs(path, arguments.pool));
  for (uint32_t index = 0; index < counts.member_count; ++index) {
    if (arguments.pool.should_overwrite) std::filesystem::remove(cluster.get_pool_path(index, 1));
  }
  return counts;
}

Result<int> start_cluster(UpArguments& arguments) {
  ClusterOptions& options = arguments.cluster;
  if (options.host_count == 0 && arguments.replica_count == 0) throw CLI::RequiredError("--hosts");
  if (options.host_count == 0) options.host_count = 2;
  options.has_server = arguments.transport == "tcp";
  options.mount_options.push_back("--fuse-transport=" + arguments.fuse_transport);
  if (arguments.pool.max_hosts != 0 && arguments.pool.max_hosts < options.host_count) {
    return make_error(EINVAL, "--hosts {} exceeds --max-hosts {}", options.host_count,
                      arguments.pool.max_hosts);
  }
  if (arguments.pool.max_hosts == 0 && options.host_count >= kSmallestDefaultMaxHosts) {
    arguments.pool.max_hosts = std::min(options.host_count * 4 / 3, kMaxHostCount);
  }
  const Cluster cluster = TRY(
      Cluster::start(arguments.directory, options, std::bind_front(initialize_pool, arguments)));
  fmt::print("{} is mounted at {}{}\n", cluster.get_pool_location(),
             (cluster.get_directory() / get_host_name(0)).string(),
             options.host_count > 1 ? " to " + get_host_name(options.host_count - 1) : "");
  return kExitSuccess;
}

void add_directory_argument(CLI::App& command, std::string& directory) {
  command.add_option("DIR", directory, "The cluster's directory")->required();
}

void define_up(CLI::App& parent) {
  auto arguments = std::make_shared<UpArguments>();
  CLI::App& command = add_command(
      parent, "up",
      "Create DIR/pool and mount it at DIR/host0, DIR/host1 and so on, one process each. Without "
      "mkfs options, an existing DIR/pool is mounted as it is. From 8 hosts on, --max-hosts "
      "defaults to a third more than --hosts",
      "poolfs cluster up /dev/shm/farm --hosts 4\n"
      "poolfs cluster up /dev/shm/remote --hosts 2 --transport tcp --size 1G");
  add_directory_argument(command, arguments->directory);
  add_count_option(command, "--hosts", arguments->cluster.host_count, {1, kMaxHostCount},
                   "Number of mounts; required, except that --replicas defaults to 2 mounts");
  add_count_option(
      command, "--replicas", arguments->replica_count, {1, 2},
      "Copies of each member, with a memory server each (default: 1, or as many as DIR has)");
  command
      .add_option("--transport", arguments->transport,
                  "How hosts reach the pool: mapped, or through a memory server on loopback "
                  "(default: mmap, or tcp for several servers)")
      ->check(CLI::IsMember({"mmap", "tcp"}));
  command.add_option("--fuse-transport", arguments->fuse_transport, "As for `poolfs mount`")
      ->check(CLI::IsMember(fuse::get_transport_choices()))
      ->capture_default_str();
  command
      .add_option("--mount-option", arguments->cluster.mount_options,
                  "Option for each `poolfs mount`, as in --mount-option=--allow-other; repeatable")
      ->allow_extra_args(false)
      ->type_name("OPTION");
  command
      .add_option("--server-option", arguments->cluster.server_options,
                  "The same for each `poolfs serve`")
      ->allow_extra_args(false)
      ->type_name("OPTION");
  add_count_option(command, "--http-port", arguments->cluster.first_http_port,
                   {1, UINT16_MAX - kMaxHostCount},
                   "Give host K an HTTP listener on 127.0.0.1, at this port plus K")
      ->type_name("PORT");

  const size_t own_option_count = command.get_options().size();
  add_mkfs_options(command, arguments->pool);
  add_count_option(command, "--servers", arguments->pool.partition_count, {1, kMaxMemberCount},
                   "Divide the pool into N partitions, with a memory server each")
      ->excludes("--partitions");
  const std::vector<CLI::Option*> all_options = command.get_options();
  arguments->mkfs_options.assign(all_options.begin() + own_option_count, all_options.end());
  set_action(command, [arguments] { return start_cluster(*arguments); });
}

void define_restart(CLI::App& parent) {
  auto arguments = std::make_shared<RestartArguments>();
  CLI::App& command =
      add_command(parent, "restart", "Restart a daemon, whether it is running, paused or dead",
                  "poolfs cluster restart /dev/shm/farm --host 2");
  add_directory_argument(command, arguments->directory);
  CLI::Option* host = add_count_option(command, "--host", arguments->host_index,
                                       {0, kMaxHostCount - 1}, "Restart the mount at DIR/hostK")
                          ->type_name("K");
  CLI::Option* server =
      command.add_flag("--server", arguments->is_server, "Restart the memory servers")
          ->excludes(host);
  CLI::Option* member =
      add_count_option(command, "--member", arguments->member_index, {0, kMaxMemberCount - 1},
                       "Restart only the server of member K")
          ->type_name("K")
          ->needs(server);
  CLI::Option* replica =
      add_count_option(command, "--replica", arguments->replica_index, {0, 1},
                       "Restart only replica R. It catches up, also if its file is gone")
          ->type_name("R")
          ->needs(server);
  set_action(command, [arguments, host, member, replica]() -> Result<int> {
    if (!*host && !arguments->is_server) throw CLI::RequiredError("--host or --server");
    Cluster cluster = TRY(Cluster::load(arguments->directory));
    TRY(*host ? cluster.restart_host(arguments->host_index)
              : cluster.restart_servers(
                    *member ? std::optional(arguments->member_index) : std::nullopt,
                    *replica ? std::optional(arguments->replica_index) : std::nullopt));
    return kExitSuccess;
  });
}

void define_down(CLI::App& parent) {
  auto directory = std::make_shared<std::string>();
  CLI::App& command =
      add_command(parent, "down", "Unmount every host and stop the daemons. DIR/pool is kept",
                  "poolfs cluster down /dev/shm/farm");
  add_directory_argument(command, *directory);
  set_action(command, [directory]() -> Result<int> {
    Cluster cluster = TRY(Cluster::load(*directory));
    TRY(cluster.stop_all());
    return kExitSuccess;
  });
}

void define_cluster(CLI::App& program) {
  CLI::App& command = add_command(program, "cluster", "Run several hosts on this machine",
                                  "poolfs cluster up /dev/shm/farm --hosts 4\n"
                                  "poolfs cluster down /dev/shm/farm");
  command.require_subcommand(1);
  define_up(command);
  define_restart(command);
  define_down(command);
}

const CommandRegistration kRegistration(define_cluster);

}  // namespace
}  // namespace poolfs
