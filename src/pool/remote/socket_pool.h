// The sockets of one incarnation to one memory server. A request borrows a socket for one round
// trip, so their number follows the requests in flight (request_limiter.h), and not the
// PoolConnections.
//
// Invariants, which give each PoolConnection the semantics of a socket of its own:
// 1. The server gives each socket an epoch, which changes when the server restarts or revokes the
//    incarnation. A PoolConnection sends only on sockets of the epoch that its last reconnect()
//    returned. Otherwise a fenced host could write through a socket that was opened after the
//    revocation, without loading its host record first (R10).
// 2. A socket returns to the pool only after the whole reply has arrived. After a failure, every
//    PoolConnection with a batch in that request keeps the socket's ID, and its reconnect() has the
//    server close that socket (R11). That is unnecessary once a handshake that began after the
//    socket's epoch was known has returned another epoch.
#pragma once

#include <chrono>
#include <deque>
#include <list>
#include <mutex>

#include "pool/remote/server_connector.h"
#include "pool/remote/surplus_tracker.h"

namespace poolfs {

struct RequestOutcome {
  Result<size_t> result;          // As from PoolConnection::execute().
  uint64_t broken_socket_id = 0;  // If not 0, the request may still execute on this socket.
  bool is_primary_busy = false;   // The reply has then also waited for the log.
};

// Thread-safe.
class SocketPool {
 public:
  struct Socket {
    RunSocket connection;
    ConnectionIdentity identity;
    ByteBuffer request{};
    std::vector<iovec> buffers{};
    int last_cpu = 0;
  };
  // Holds one socket. As a list node, it moves to and from the pool without an allocation.
  using SocketLease = std::list<Socket>;

  struct StartedRequest {
    Result<void> status;
    SocketLease lease{};  // Empty if nothing was sent.
    // For a replicated member.
    ReplicaLocator::WaitScope wait{};
    std::optional<BackupSocket> backup{};
    std::optional<BatchRefusal> refusal{};  // Received in place of the result.
    bool is_primary_busy = false;
  };

  SocketPool(ServerConnector& connector, uint64_t incarnation)
      : connector_(connector), incarnation_(incarnation) {}

  // Waits until the server has closed `broken_socket_id`, unless that is 0. Returns the epoch to
  // use. `failed_epoch` is the caller's previous one, or 0.
  Result<uint64_t> reconnect(uint64_t failed_epoch, uint64_t broken_socket_id,
                             const std::stop_token& stop_token);

  // `operations` must be valid and within the limits of a batch.
  StartedRequest start_request(std::span<const PoolOperation> operations, uint64_t epoch,
                               const std::stop_token& stop_token);
  // Repeats a request that a replica refuses during the repair of a page. If no replica has an
  // intact copy of that page, it fails with a corruption error, and the request has had no effect.
  RequestOutcome finish_request(StartedRequest request, std::span<PoolOperation> operations,
                                const std::stop_token& stop_token);

 private:
  // False if reconnect() needs a handshake. Requires `mutex_`.
  bool is_epoch_usable(uint64_t failed_epoch, uint64_t broken_socket_id,
                       uint64_t initial_reconnection_count) const;
  void record_reconnection(SocketLease lease, uint64_t failed_epoch, uint64_t broken_socket_id);
  std::optional<TaskScheduler::Clock::time_point> close_surplus_sockets();
  Result<SocketLease> acquire_socket(uint64_t epoch, const std::stop_token& stop_token);
  // The lease is empty if no socket is idle.
  Result<SocketLease> take_idle_socket(uint64_t epoch);
  SocketLease adopt_socket(RunSocket connection, const ConnectionIdentity& identity);
  void release_socket(SocketLease lease);
  void close_idle_sockets(uint64_t epoch);
  RequestOutcome finish_attempt(StartedRequest& request, std::span<PoolOperation> operations,
                                const std::stop_token& stop_token);
  Result<size_t> receive_result(StartedRequest& request, std::span<PoolOperation> operations,
                                const std::stop_token& stop_token);
  static void release_unused_backup(StartedRequest& request);
  static Result<void> confirm_result(StartedRequest& request, FrameType result_type,
                                     const std::stop_token& stop_token);

  ServerConnector& connector_;
  const uint64_t incarnation_;

  std::mutex mutex_;
  uint64_t epoch_ = 0;              // Of the latest handshake.
  uint64_t ended_epoch_ = 0;        // No request of this epoch can take effect any more.
  bool is_healthy_ = false;         // No request has failed since that handshake.
  std::list<Socket> idle_sockets_;  // All of `epoch_`, the most recently used first.
  SurplusTracker surplus_;
  bool is_surplus_task_scheduled_ = false;
  std::condition_variable_any reconnection_ended_;
  size_t pending_reconnection_count_ = 0;
  uint64_t reconnection_count_ = 0;         // Of those that have succeeded.
  std::deque<uint64_t> closed_socket_ids_;  // The latest that the server has closed on request.

  TaskScheduler::Task surplus_task_{connector_.get_scheduler(), [this](const std::stop_token&) {
                                      return close_surplus_sockets();
                                    }};
};

}  // namespace poolfs
