// Several hosts of one pool as processes on this machine, with all their files in one directory.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "tools/cluster/server_set.h"

namespace poolfs {

struct ClusterOptions {
  uint32_t host_count = 0;
  bool has_server = false;                    // A partitioned pool has servers regardless.
  std::vector<std::string> mount_options;     // Appended to each `poolfs mount` command.
  uint16_t first_http_port = 0;               // Host K listens on this port plus K. 0 for none.
  std::vector<std::string> server_options{};  // Appended to each `poolfs serve` command.
};

// The name of a host's mount point, and the stem of its pid file and log.
std::string get_host_name(uint32_t host_index);

class Cluster {
 public:
  // Creates the files of replica 0 of each member.
  using PoolInitializer = std::function<Result<ServerCounts>(const Cluster& cluster)>;

  // Calls `initialize_pool`, then starts every daemon. On failure nothing stays running.
  static Result<Cluster> start(const std::filesystem::path& directory,
                               const ClusterOptions& options,
                               const PoolInitializer& initialize_pool);
  static Result<Cluster> load(const std::filesystem::path& directory);

  const std::filesystem::path& get_directory() const { return directory_; }
  std::filesystem::path get_pool_path(uint32_t member_index = 0, uint32_t replica_index = 0) const {
    return servers_.get_pool_path(member_index, replica_index);
  }
  // The POOL argument of the mounts.
  std::string get_pool_location() const;

  // These work whether the daemons are running, paused or dead.
  Result<void> restart_host(uint32_t host_index);
  // Restarts every server, or only those with the given indices.
  Result<void> restart_servers(std::optional<uint32_t> member_index,
                               std::optional<uint32_t> replica_index);
  // Keeps the pool and the logs.
  Result<void> stop_all();

 private:
  Cluster(const std::filesystem::path& directory, ClusterOptions options);

  Result<void> save_state() const;
  bool has_running_daemon() const;
  Result<void> start_hosts(uint32_t first_index, uint32_t count);
  Result<void> stop_hosts(uint32_t first_index, uint32_t count);

  std::filesystem::path directory_;
  ClusterOptions options_;
  ServerSet servers_{directory_};
};

}  // namespace poolfs
