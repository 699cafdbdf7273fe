// A host's connections to the backup of a member. Through them it confirms the primary's results
// itself, so that a read takes one round trip and a write one and a half, instead of two each. See
// BackupRoute, and journal/speed/replication-latency.md.
#pragma once

#include <mutex>
#include <vector>

#include "pool/remote/replicas/control_client.h"
#include "pool/remote/surplus_tracker.h"

namespace poolfs {

// Serves one request at a time, and has no unread answer between requests.
class BackupSocket {
 public:
  static Result<BackupSocket> open_socket(const std::string& address, const TokenKey& key,
                                          uint64_t log_id, const std::stop_token& stop_token);

  const BackupRoute& get_route() const { return route_; }
  // For a batch that cannot write.
  void send_query();
  // Waits briefly for the answers that a result of `result_type` needs, or until `primary_socket`
  // is closed. After a failure the result is unconfirmed, and this socket unusable.
  Result<void> confirm_result(FrameType result_type, int primary_socket);
  // The same for a result that needs no confirmation. It only receives the answer to the query.
  Result<void> discard_answer(int primary_socket) {
    return has_query_ ? confirm_result(FrameType::kCleanResult, primary_socket) : Result<void>();
  }

 private:
  BackupSocket(ClientSocket socket, const BackupRoute& route)
      : socket_(std::move(socket)), route_(route) {}

  ClientSocket socket_;
  BackupRoute route_;
  bool has_query_ = false;
};

// The idle sockets. No request waits for one to be opened: it can leave the wait to the primary.
// Thread-safe.
class BackupSocketPool {
 public:
  std::optional<BackupSocket> take_socket();
  void return_socket(BackupSocket socket);
  void add_socket(BackupSocket socket);
  // Closes the sockets of other logs, and the surplus ones. 0 means no backup.
  void select_log(uint64_t log_id);
  bool has_log();
  // True for a new log, and after take_socket() has found none, until the next add_socket().
  bool needs_socket();

 private:
  std::mutex mutex_;
  uint64_t log_id_ = 0;
  bool is_exhausted_ = false;
  std::vector<BackupSocket> sockets_;  // The most recently used last.
  SurplusTracker surplus_;
};

}  // namespace poolfs
