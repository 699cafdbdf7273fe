#include "tools/cluster/cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs {
namespace {

constexpr const char* kStateFileName = "cluster.json";

// Sends no request to the daemon, which may be paused or dead.
bool is_mount_point(const std::filesystem::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW, 0, &status) != 0) {
    return errno == ENOTCONN;
  }
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

bool is_mount_serving(const std::filesystem::path& path) {
  struct statvfs status {};
  return is_mount_point(path) && statvfs(path.c_str(), &status) == 0;
}

Result<void> remove_mount_point(const std::filesystem::path& path) {
  if (is_mount_point(path)) TRY(fuse::detach_mount(path, {}));
  // Without the directory, a late writer gets ENOENT instead of writing beside the pool.
  rmdir(path.c_str());
  return {};
}

}  // namespace

std::string get_host_name(uint32_t host_index) { return fmt::format("host{}", host_index); }

Cluster::Cluster(const std::filesystem::path& directory, ClusterOptions options)
    : directory_(std::filesystem::canonical(directory)), options_(std::move(options)) {}

Result<Cluster> Cluster::start(const std::filesystem::path& directory,
                               const ClusterOptions& options,
                               const PoolInitializer& initialize_pool) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_error(error.value(), "{}: {}", directory.string(), error.message());
  if (Result<Cluster> previous = load(directory)) {
    if (previous->has_running_daemon()) {
      return make_error(EBUSY, "{0}: a cluster is already running; run `poolfs cluster down {0}`",
                        directory.string());
    }
    TRY(previous->stop_all());
  }

  Cluster cluster(directory, options);
  const ServerCounts counts = TRY(initialize_pool(cluster));
  cluster.options_.has_server |= counts.member_count * counts.replica_count > 1;
  if (cluster.options_.has_server) TRY(cluster.servers_.assign_addresses(counts));
  TRY(cluster.save_state());
  Result<void> result = cluster.servers_.restart_servers({}, {}, options.server_options);
  if (result) result = cluster.start_hosts(0, options.host_count);
  if (result) return cluster;
  TRY(cluster.stop_all());
  return tl::make_unexpected(result.error());
}

Result<Cluster> Cluster::load(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kStateFileName;
  std::ifstream file(path);
  if (!file) return make_system_error("no cluster was started here: " + path.string());
  try {
    const auto state = nlohmann::json::parse(file);
    Cluster cluster(directory, {state.at("host_count"), state.at("has_server"),
                                state.at("mount_options").get<std::vector<std::string>>()});
    cluster.options_.first_http_port = state.value("first_http_port", uint16_t{0});
    if (cluster.options_.has_server) {
      cluster.options_.server_options = state.value("server_options", std::vector<std::string>());
      auto ports = state.value("further_server_ports", std::vector<uint16_t>());
      ports.insert(ports.begin(), state.at("server_port").get<uint16_t>());
      cluster.servers_ =
          ServerSet(cluster.directory_, state.value("server_ip_address", "127.0.0.1"), ports,
                    state.value("replica_count", 1U));
    }
    return cluster;
  } catch (const nlohmann::json::exception& error) {
    return make_error(EINVAL, "{}: {}", path.string(), error.what());
  }
}

Result<void> Cluster::save_state() const {
  nlohmann::json state = {{"host_count", options_.host_count},
                          {"has_server", options_.has_server},
                          {"first_http_port", options_.first_http_port},
                          {"mount_options", options_.mount_options}};
  if (options_.has_server) {
    const std::vector<uint16_t>& ports = servers_.get_ports();
    state["server_options"] = options_.server_options;
    state["url"] = servers_.get_url();
    state["replica_count"] = servers_.get_replica_count();
    state["server_ip_address"] = servers_.get_ip_address();
    state["server_port"] = ports.front();
    state["further_server_ports"] = std::vector(ports.begin() + 1, ports.end());
  }
  const std::filesystem::path path = directory_ / kStateFileName;
  const std::string temporary_path = path.string() + ".new";
  std::ofstream file(temporary_path);
  file << state.dump(2) << '\n';
  file.close();
  if (!file || rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(path.string());
  }
  return {};
}

std::string Cluster::get_pool_location() const {
  return options_.has_server ? servers_.get_url() : get_pool_path().string();
}

Result<void> Cluster::restart_host(uint32_t host_index) {
  if (host_index >= options_.host_count) {
    return make_error(EINVAL, "{}: there is no host {}; the hosts are 0 to {}", directory_.string(),
                      host_index, options_.host_count - 1);
  }
  TRY(stop_hosts(host_index, 1));
  Result<void> result = start_hosts(host_index, 1);
  if (!result) TRY(stop_hosts(host_index, 1));
  return result;
}

Result<void> Cluster::restart_servers(std::optional<uint32_t> member_index,
                                      std::optional<uint32_t> replica_index) {
  if (!options_.has_server) {
    return make_error(EINVAL, "{}: the cluster has no server, since its transport is mmap",
                      directory_.string());
  }
  return servers_.restart_servers(member_index, replica_index, options_.server_options);
}

Result<void> Cluster::stop_all() {
  // Hosts need the servers in order to leave the pool.
  for (const Daemon& server : servers_.get_daemons()) {
    if (const auto process = server.find_process()) process->send_signal(SIGCONT);
  }
  Result<void> host_result = stop_hosts(0, options_.host_count);
  TRY(stop_daemons(servers_.get_daemons(), kStopGracePeriod));
  return host_result;
}

bool Cluster::has_running_daemon() const {
  for (uint32_t index = 0; index < options_.host_count; ++index) {
    if (Daemon(directory_, get_host_name(index)).find_process()) return true;
  }
  return std::ranges::any_of(servers_.get_daemons(), &Daemon::is_running);
}

Result<void> Cluster::start_hosts(uint32_t first_index, uint32_t count) {
  std::vector<std::pair<Daemon, std::filesystem::path>> hosts;
  for (uint32_t index = first_index; index < first_index + count; ++index) {
    const std::string name = get_host_name(index);
    auto& [daemon, mount_point] = hosts.emplace_back(Daemon(directory_, name), directory_ / name);
    std::filesystem::create_directory(mount_point);
    std::vector<std::string> arguments = {"mount", get_pool_location(), mount_point,
                                          "--foreground"};
    if (options_.first_http_port != 0) {
      arguments.push_back(
          fmt::format("--http-listen=127.0.0.1:{}", options_.first_http_port + index));
    }
    std::ranges::copy(options_.mount_options, std::back_inserter(arguments));
    TRY(daemon.start(arguments));
  }
  for (const auto& host : hosts) {
    TRY(host.first.wait_until_ready([&] { return is_mount_serving(host.second); }));
  }
  return {};
}

Result<void> Cluster::stop_hosts(uint32_t first_index, uint32_t count) {
  std::vector<Daemon> daemons;
  for (uint32_t index = first_index; index < first_index + count; ++index) {
    daemons.emplace_back(directory_, get_host_name(index));
  }
  // A host whose server is gone would wait for it throughout the grace period.
  const bool can_leave = std::ranges::all_of(servers_.get_daemons(), &Daemon::is_running);
  TRY(stop_daemons(daemons, can_leave ? kStopGracePeriod : std::chrono::seconds(0)));
  for (uint32_t index = first_index; index < first_index + count; ++index) {
    TRY(remove_mount_point(directory_ / get_host_name(index)));
  }
  return {};
}

}  // namespace poolfs
