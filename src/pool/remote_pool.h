#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <memory>
#include <string>

#include "pool/client_socket.h"
#include "pool/pool.h"

namespace poolfs {

struct RemotePoolOptions {
  std::filesystem::path token_file{};
  // A connection on which no byte moves for this long is replaced. No safety property depends on
  // it.
  std::chrono::milliseconds stall_timeout = std::chrono::seconds(5);
  std::optional<std::chrono::milliseconds> reconnect_timeout{};  // As in PoolOptions.
};

// A pool behind a memory server. Each PoolConnection is one TCP connection with one batch in
// flight, so no thread waits for another's round trip. Connections must not outlive the pool.
class RemotePool final : public Pool {
 public:
  // Fails at once if the server is unreachable or has another token. Later outages are waited for.
  static Result<std::shared_ptr<RemotePool>> open_url(const std::string& url,
                                                      const RemotePoolOptions& options = {});

  RemotePool(std::string url, const TokenKey& key, RemotePoolOptions options)
      : url_(std::move(url)), key_(key), options_(std::move(options)) {}

  const std::string& get_location() const override { return url_; }
  uint64_t get_size() const override { return size_; }
  bool is_remote() const override { return true; }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override;
  Result<void> revoke_incarnation(uint64_t incarnation) override;

 private:
  class Connection;

  struct RunSocket {
    ClientSocket socket;
    uint64_t run_id = 0;  // Of the server process at the other end.
  };

  // Makes one attempt. Fails with ESTALE if the server's pool has another size, or has lost a batch
  // whose result this process has received.
  Result<RunSocket> open_socket(const ConnectionIdentity& identity,
                                const std::stop_token& stop_token);
  Result<RunSocket> wait_for_socket(ConnectionIdentity& identity,
                                    const std::stop_token& stop_token);

  std::string url_;
  TokenKey key_;
  RemotePoolOptions options_;
  uint64_t size_ = 0;  // Constant after open_url().
  ObservedHistory history_;
  // The cause of the current outage, or 0. Keeps the connections from each logging it.
  std::atomic<int> logged_error_code_ = 0;
};

}  // namespace poolfs
