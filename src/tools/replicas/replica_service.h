// One replica on this machine: starts its server, and creates or repairs its file.
#pragma once

#include "pool/pool_url.h"
#include "server/memory_server.h"

namespace poolfs {

struct StoredReplica;
struct Superblock;

struct ReplicaServiceOptions {
  std::filesystem::path path{};
  ServerOptions server{};
  std::string own_address{};  // By default, the listen address, or this machine's name.
  std::string peer_address{};
  std::vector<std::string> arbiter_addresses{};
  PoolUrl pool_url{};  // A slow partner is excluded only while these members have no other fault.
  std::optional<uint32_t> member_index{};  // If set, the file must be this member.
  uint8_t file_index = kNoFileIndex;
  bool prefers_primary_role = false;
  // As in ReplicaAssignment.
  std::vector<std::string> further_addresses{};
  uint64_t table_version = 0;
  bool is_leaving = false;
  std::chrono::milliseconds failover_timeout{400};
  uint64_t copy_window_size = uint64_t{1} << 20;
  uint64_t busy_batch_rate = 6000;  // Per second, of all primaries of this process. 0 is infinite.
  // Called while neither replica has a file. Creates the member at `path`, or fails with EAGAIN.
  // After ERANGE, which means that the pool has no such member, it is not called again.
  std::function<Result<void>()> create_member{};
  // Called before the file is created as a copy of a peer's, which has this superblock.
  std::function<Result<void>(const Superblock&)> check_superblock{};

  ReplicaAssignment get_assignment() const {
    return {peer_address, prefers_primary_role, table_version, is_leaving, further_addresses};
  }
};

class ReplicaService {
 public:
  ReplicaService(ReplicaServiceOptions options, const TokenKey& key)
      : key_(key),
        options_(std::move(options)),
        listener_(std::exchange(options_.server.listener, nullptr)) {}

  // All public functions are thread-safe.
  ReplicaServiceOptions get_options();
  // The arbiters become `addresses` and those of the options.
  void update_arbiters(std::vector<std::string> addresses);
  const TokenKey& get_key() const { return key_; }
  // The path and the own address must stay the same.
  void update_options(ReplicaServiceOptions options);
  // Stops the server and releases its port for good, unless its role has changed since it had
  // `state_id`.
  bool try_stop_server(uint64_t state_id);
  // Opens the file again, and returns once the server listens. If the storage fails, that server
  // has no file until a later attempt.
  Result<void> restart_server();
  // Call this periodically. It fails for a wrong configuration, or if it cannot create the file.
  Result<void> maintain_replica();
  // Returns nothing while there is no server.
  std::optional<ReplicaStatus> get_status();
  // Does nothing while there is no server.
  void visit_server(const std::function<void(MemoryServer&)>& visit);

 private:
  // Requires `mutex_`.
  Result<void> start_server(const StoredReplica& stored);
  // Requires `mutex_` and a server.
  void apply_assignment();
  Result<void> check_peer(const ReplicaStatus& status, const ReplicaStatusFields& peer) const;
  Result<void> check_configured_peer(const ReplicaStatus& status, std::span<const Peer> peers);
  Result<void> prepare_file(const Peer& peer);
  Result<void> truncate_file(uint64_t size);
  Result<void> create_member();
  void consider_exclusion(const ReplicaStatus& status);
  void report_wait(const ReplicaStatus& status, std::span<const Peer> peers);
  void report_spare(const ReplicaStatus& status, std::span<const Peer> peers);

  const TokenKey key_;
  // A change of `options_` or `is_stopped_` takes both mutexes, in this order.
  std::mutex maintenance_mutex_;
  std::mutex mutex_;  // Guards changes of `server_`.
  ReplicaServiceOptions options_;
  bool is_stopped_ = false;
  std::shared_ptr<Listener> listener_;  // Stays open while the server restarts.
  std::unique_ptr<MemoryServer> server_;
  std::vector<Region> failed_regions_;  // Of the earlier servers of the current file.
  bool had_file_ = false;               // At the latest restart_server().
  int storage_error_code_ = 0;          // Why the server has no file, although one may exist.
  std::chrono::steady_clock::time_point storage_retry_time_;
  bool was_peer_absent_ = false;
  bool is_unused_ = false;
  std::string creation_obstacle_;
  std::chrono::steady_clock::time_point next_exclusion_time_;
  std::string exclusion_obstacle_;
  uint64_t spare_state_id_ = 0;  // Of report_spare().
  // Of report_wait().
  uint64_t waiting_state_id_ = 0;
  std::chrono::steady_clock::time_point report_time_;
};

// Asks the servers of member 0, or the peer if `options` names no pool, for the active level. Fails
// with EPROTONOSUPPORT if this program lacks it. Returns true if the primary has answered.
Result<bool> check_reported_level(const ReplicaServiceOptions& options, const TokenKey& key);

}  // namespace poolfs
