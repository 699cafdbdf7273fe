// The memory servers of a Cluster, on loopback. A replicated pool with only one member also has an
// arbiter process.
#pragma once

#include "pool/pool_url.h"
#include "pool/protocol/handshake.h"
#include "tools/cluster/daemon.h"

namespace poolfs {

// Returns a random IPv4 address, on which no other program is likely to use a port.
std::string generate_loopback_address();

struct ServerCounts {
  uint32_t member_count = 1;
  uint32_t replica_count = 1;
};

// The stem of the pid file and log of a server.
std::string get_server_name(uint32_t member_index, uint32_t replica_index = 0);

class ServerSet {
 public:
  // `ports` has the replicas of member 0, then those of each further member, and then the arbiter.
  explicit ServerSet(std::filesystem::path directory, std::string ip_address = {},
                     std::vector<uint16_t> ports = {}, uint32_t replica_count = 1);

  // Selects a random loopback address, and free ports on it. On 127.0.0.1, the kernel could assign
  // the port of a stopped server to any other socket.
  Result<void> assign_addresses(const ServerCounts& counts);

  const std::string& get_ip_address() const { return ip_address_; }
  const std::vector<uint16_t>& get_ports() const { return ports_; }
  uint32_t get_replica_count() const { return replica_count_; }
  std::filesystem::path get_pool_path(uint32_t member_index, uint32_t replica_index) const;
  std::string get_url() const;
  // In the order of the ports.
  std::vector<Daemon> get_daemons() const;

  // Replicas that are running restart last and one at a time, each after all others have caught up.
  Result<void> restart_servers(std::optional<uint32_t> member_index,
                               std::optional<uint32_t> replica_index,
                               std::span<const std::string> server_options) const;

 private:
  uint32_t get_member_count() const {
    return static_cast<uint32_t>(ports_.size()) / replica_count_;
  }
  bool is_arbiter(uint32_t index) const { return index / replica_count_ == get_member_count(); }
  std::string get_address(uint32_t index) const;
  Result<void> start_server(Daemon& daemon, uint32_t index,
                            std::span<const std::string> server_options, const TokenKey& key) const;
  std::vector<uint32_t> compute_restart_order(const TokenKey& key) const;
  bool is_catching_up(const TokenKey& key) const;

  std::filesystem::path directory_;
  std::string ip_address_;
  std::vector<uint16_t> ports_;
  uint32_t replica_count_;
};

}  // namespace poolfs
