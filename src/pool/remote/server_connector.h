#pragma once

#include <chrono>
#include <filesystem>
#include <string>

#include "pool/remote/client_socket.h"
#include "pool/remote/outage_tracker.h"
#include "pool/remote/replicas/replica_locator.h"
#include "pool/remote/retry_timer.h"
#include "pool/remote/round_trip_average.h"

namespace poolfs {

struct RemotePoolOptions {
  std::filesystem::path token_file{};
  // A connection on which no byte moves for this long is replaced. No safety property depends on
  // it. The default is 5 s, or half of `reconnect_timeout` if that is less.
  std::optional<std::chrono::milliseconds> stall_timeout{};
  std::optional<std::chrono::milliseconds> reconnect_timeout{};  // As in PoolOptions.
  std::shared_ptr<RingDirectory> ring{};                         // Set by open_remote_pool().
  // If not 0, every connection registers this incarnation in place of its own. Once the server has
  // revoked it, or has restarted or failed over, no batch runs, and reconnect() gives ECANCELED.
  uint64_t fixed_incarnation = 0;
  // The members that are opened with copies of these options share its threads.
  std::shared_ptr<TaskScheduler> scheduler = std::make_shared<TaskScheduler>();
};

struct RunSocket {
  using Interrupter = std::stop_callback<std::function<void()>>;

  ClientSocket socket;
  uint64_t run_id = 0;  // Of the server process at the other end.
  uint64_t epoch = 0;   // As in ServerHello.
  // These shut `socket` down, so that no request on it waits any longer: when an outage times out,
  // and when another replica has become the primary.
  std::vector<std::unique_ptr<Interrupter>> interrupters{};

  void add_interrupter(const std::stop_token& token);
};

// Opens the authenticated sockets to one memory server, or to the primary of a replicated member.
// Thread-safe after open_first_socket().
class ServerConnector {
 public:
  ServerConnector(std::string url, const TokenKey& key, const RemotePoolOptions& options);

  const std::string& get_url() const { return url_; }
  uint64_t get_pool_size() const { return pool_size_; }
  HistoryPoint get_latest_point() const { return history_.get_latest_point(); }
  // Returns false if the reply must be discarded.
  bool record_reply(const HistoryPoint& point) {
    outages_.record_reply();
    if (ReplicaLocator* locator = locator_) locator->record_progress();
    return history_.record_reply(point);
  }
  // For a request on an open socket.
  void record_failed_request(const Error& error);
  // For a server without replicas. The locator times its own polls.
  void record_round_trip(RoundTripAverage::Duration time) { round_trip_.record_sample(time); }
  ServerStatus get_status();
  const std::shared_ptr<TaskScheduler>& get_scheduler() const { return scheduler_; }
  RetryTimer make_retry_timer() const { return {reconnect_timeout_, stall_timeout_}; }
  // Null until the member is known to be replicated.
  ReplicaLocator* get_locator() const { return locator_; }
  ReplicaLocator::WaitScope begin_wait() const;

  // Fails at once if no server is reachable.
  Result<void> open_first_socket();
  // Makes one attempt, or none during an outage. Fails with ESTALE if the server's pool has another
  // size, or has lost a batch whose result this process has received.
  Result<RunSocket> open_socket(const ConnectionIdentity& identity,
                                const std::stop_token& stop_token);
  // Repeats open_socket(), each time with a new `identity.connection_id`.
  Result<RunSocket> wait_for_socket(ConnectionIdentity& identity,
                                    const std::stop_token& stop_token);

 private:
  // `address` is used unless the member is replicated.
  Result<RunSocket> connect_to_member(const std::string& address,
                                      const ConnectionIdentity& identity,
                                      const std::stop_token& stop_token);
  Result<RunSocket> connect_to(const std::string& address, const ConnectionIdentity& identity,
                               const std::stop_token& stop_token);
  Result<void> probe_server(const std::stop_token& stop_token);
  Result<void> start_locator();

  const std::string url_;
  const TokenKey key_;
  const std::shared_ptr<RingDirectory> ring_;
  const std::shared_ptr<TaskScheduler> scheduler_;
  const std::optional<std::chrono::milliseconds> reconnect_timeout_;
  const std::chrono::milliseconds stall_timeout_;
  uint64_t pool_size_ = 0;  // Constant after the first open_socket().
  ObservedHistory history_;
  RoundTripAverage round_trip_;
  std::mutex address_mutex_;
  // Numeric after the first connection. Only probes resolve `url_` again, since nothing can
  // interrupt a name resolution.
  std::string address_ = url_;
  std::unique_ptr<ReplicaLocator> owned_locator_;  // Set once, under `address_mutex_`.
  std::atomic<ReplicaLocator*> locator_ = nullptr;
  OutageTracker outages_;
};

}  // namespace poolfs
