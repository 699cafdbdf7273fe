#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <string>

#include "pool/client_socket.h"

namespace poolfs {

struct RemotePoolOptions {
  std::filesystem::path token_file{};
  // A connection on which no byte moves for this long is replaced. No safety property depends on
  // it.
  std::chrono::milliseconds stall_timeout = std::chrono::seconds(5);
  std::optional<std::chrono::milliseconds> reconnect_timeout{};  // As in PoolOptions.
};

struct RunSocket {
  ClientSocket socket;
  uint64_t run_id = 0;  // Of the server process at the other end.
  uint64_t epoch = 0;   // As in Welcome.
};

// Opens the authenticated sockets to one memory server. Thread-safe after the first open_socket().
class ServerConnector {
 public:
  ServerConnector(std::string url, const TokenKey& key, RemotePoolOptions options)
      : url_(std::move(url)), key_(key), options_(std::move(options)) {}

  const std::string& get_url() const { return url_; }
  uint64_t get_pool_size() const { return pool_size_; }
  HistoryPoint get_latest_point() const { return history_.get_latest_point(); }
  // Returns false if the reply must be discarded.
  bool record_reply(const HistoryPoint& point) { return history_.record_reply(point); }

  // Makes one attempt. Fails with ESTALE if the server's pool has another size, or has lost a batch
  // whose result this process has received.
  Result<RunSocket> open_socket(const ConnectionIdentity& identity,
                                const std::stop_token& stop_token);
  // Repeats open_socket(), each time with a new `identity.connection_id`.
  Result<RunSocket> wait_for_socket(ConnectionIdentity& identity,
                                    const std::stop_token& stop_token);

 private:
  const std::string url_;
  const TokenKey key_;
  const RemotePoolOptions options_;
  uint64_t pool_size_ = 0;  // Constant after the first open_socket().
  ObservedHistory history_;
  // The cause of the current outage, or 0. Keeps the connections from each logging it.
  std::atomic<int> logged_error_code_ = 0;
};

}  // namespace poolfs
