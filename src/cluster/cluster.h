// Several hosts of one pool as processes on this machine, with all their files in one directory.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "cluster/daemon.h"

namespace poolfs {

struct ClusterOptions {
  uint32_t host_count = 0;
  bool has_server = false;                 // A striped pool has servers regardless.
  std::vector<std::string> mount_options;  // Appended to each `poolfs mount` command.
  uint16_t first_http_port = 0;            // Host K listens on this port plus K. 0 for none.
};

// The name of a host's mount point, and the stem of its pid file and log.
std::string get_host_name(uint32_t host_index);
// The stem of the pid file and log of a member's server.
std::string get_server_name(uint32_t member_index);

class Cluster {
 public:
  // Creates the pool files of `cluster`, and returns their count.
  using PoolInitializer = std::function<Result<uint32_t>(const Cluster& cluster)>;

  // Calls `initialize_pool`, then starts every daemon. On failure nothing stays running.
  static Result<Cluster> start(const std::filesystem::path& directory,
                               const ClusterOptions& options,
                               const PoolInitializer& initialize_pool);
  static Result<Cluster> load(const std::filesystem::path& directory);

  const std::filesystem::path& get_directory() const { return directory_; }
  std::filesystem::path get_pool_path(uint32_t member_index = 0) const;
  // The POOL argument of the mounts.
  std::string get_pool_location() const;

  // These work whether the daemons are running, paused or dead.
  Result<void> restart_host(uint32_t host_index);
  // Restarts every server, or only that of `member_index`.
  Result<void> restart_servers(std::optional<uint32_t> member_index);
  // Keeps the pool and the logs.
  Result<void> stop_all();

 private:
  Cluster(const std::filesystem::path& directory, ClusterOptions options);

  Result<void> save_state() const;
  bool has_running_daemon() const;
  std::vector<Daemon> get_servers() const;
  Result<void> start_server(uint32_t member_index);
  Result<void> start_hosts(uint32_t first_index, uint32_t count);
  Result<void> stop_hosts(uint32_t first_index, uint32_t count);

  std::filesystem::path directory_;
  ClusterOptions options_;
  std::vector<uint16_t> server_ports_;  // For each member. 0 until its first server has chosen one.
};

}  // namespace poolfs
