// Finds the primary and the backup of a replicated member (rules 11 and 19 of
// docs/internals/replication.md).
//
// A task for each known address polls its status: slowly, in order to learn of new addresses, and
// fast while calls make no progress or there is no backup. A wrong choice costs only time, because
// a replica that is no longer the primary cannot get a reply confirmed.
//
// Only its MemberIdentity identifies a replica. An address can pass to another member or pool, and
// then counts as unreachable.
#pragma once

#include <condition_variable>
#include <list>

#include "pool/remote/replicas/backup_sockets.h"
#include "pool/remote/replicas/probe_tracker.h"
#include "pool/remote/replicas/ring_directory.h"
#include "pool/remote/request_limiter.h"
#include "pool/remote/round_trip_average.h"
#include "pool/remote/task_scheduler.h"

namespace poolfs {

// Thread-safe.
class ReplicaLocator {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::milliseconds kMinStallTimeout{100};

  struct Primary {
    std::string address;               // Numeric.
    std::stop_token obsolete_token{};  // Stops when that server is known not to be the primary.
  };

  struct WaitEnder {
    void operator()(ReplicaLocator* locator) const { --locator->wait_count_; }
  };
  // Exists while a call waits for the primary.
  using WaitScope = std::unique_ptr<ReplicaLocator, WaitEnder>;

  // `ring` may be null.
  ReplicaLocator(const std::vector<std::string>& addresses, const TokenKey& key,
                 std::shared_ptr<RingDirectory> ring, std::shared_ptr<TaskScheduler> scheduler);
  ~ReplicaLocator();

  // Waits up to `timeout` for a primary, unless no replica answers. Fails if the addresses belong
  // to different members.
  Result<void> wait_for_first_primary(Clock::duration timeout);
  // Never waits. The error describes each replica. It is ESTALE if another pool has replaced this
  // one.
  Result<Primary> find_primary();
  // Fails with EHOSTDOWN unless a server answers at `address`, and has no other member.
  Result<void> confirm_member(const std::string& address, const std::stop_token& stop_token);
  // Polls at once, and waits briefly for another primary.
  void search_primary(const std::stop_token& stop_token);
  // Of the latest pair of a primary and its backup, or of the listed addresses until there is one.
  std::vector<ServerRoundTrip> list_round_trips();

  // For the RequestLimiter.
  size_t get_request_limit() const { return request_limit_.load(std::memory_order_relaxed); }

  // The time without progress after which the fast polls start.
  std::chrono::milliseconds get_stall_timeout() const { return stall_timeout_; }
  WaitScope begin_wait();
  void record_progress() { progress_time_.store(Clock::now(), std::memory_order_relaxed); }

  // Of the latest result that the primary has confirmed itself.
  void record_busy_state(bool is_busy) {
    is_primary_busy_.store(is_busy, std::memory_order_relaxed);
  }
  // Returns nothing while the primary is busy.
  std::optional<BackupSocket> take_backup_socket();
  void return_backup_socket(BackupSocket socket) {
    backup_sockets_.return_socket(std::move(socket));
  }
  // No request uses the backup until its next status.
  void record_backup_failure();

 private:
  struct Server {
    Server(ReplicaLocator& locator, const std::string& server_address, bool is_in_url);

    const std::string address;
    const bool is_listed;  // In the URL. Otherwise a replica has announced it.
    bool is_in_latest_pair;
    std::optional<Result<ReplicaStatus>> status;  // Empty until the first poll has ended.
    bool has_other_pool = false;                  // At the latest poll.
    std::string numeric_address;
    uint64_t poller_count = 0;  // Of the latest status that has arrived.
    RoundTripAverage round_trip;
    // Only `poller` uses these three.
    ControlClient client;
    Clock::time_point poll_time;
    uint64_t search_count = 0;
    TaskScheduler::Task poller;
  };

  // Returns the time of its next call.
  Clock::time_point run_poller(Server& server, const std::stop_token& stop_token);
  // Adds a padded request if the status or `probes_` asks for one.
  Result<ReplicaStatus> fetch_status(Server& server, const std::stop_token& stop_token);
  void poll_server(Server& server, const std::stop_token& stop_token);
  void open_backup_socket(const Server& server, const std::stop_token& stop_token);
  Clock::duration get_stall_duration() const;
  bool is_stalled() const { return get_stall_duration() > get_stall_timeout(); }
  // These require `mutex_`.
  void add_server(const std::string& address, bool is_listed);
  Result<void> check_identity(const MemberIdentity& identity) const;
  Result<ReplicaStatus> accept_status(Server& server, ReplicaStatus status);
  bool is_pool_replaced() const;
  void set_primary(const Server* server);
  void request_polls();
  bool should_poll(const Server& server) const;
  uint64_t count_hosts() const;
  std::chrono::milliseconds choose_fast_poll_period() const;
  std::chrono::milliseconds choose_poll_period();
  void select_roles(Server& server);
  void update_latest_pair();
  void exchange_ring_addresses(const Server& server);
  tl::unexpected<Error> describe_servers() const;

  const TokenKey key_;
  const std::shared_ptr<RingDirectory> ring_;
  const std::shared_ptr<TaskScheduler> scheduler_;
  std::atomic<uint32_t> wait_count_ = 0;
  std::atomic<Clock::time_point> progress_time_{};
  std::atomic<std::chrono::milliseconds> stall_timeout_{kMinStallTimeout};
  std::atomic<bool> is_primary_busy_ = false;
  std::atomic<size_t> request_limit_ = kMaxRequestCount;
  BackupSocketPool backup_sockets_;
  ProbeTracker probes_;

  std::mutex mutex_;
  std::condition_variable_any status_received_;
  uint64_t search_count_ = 0;
  Clock::time_point backup_failure_time_;  // Of the latest one that has caused polls.
  MemberIdentity identity_;
  Result<void> identity_check_;  // The first mismatch.
  const Server* primary_ = nullptr;
  uint32_t primary_term_ = 0;
  std::stop_source obsolete_source_;
  Server* backup_ = nullptr;
  bool is_stopping_ = false;
  std::list<Server> servers_;
};

}  // namespace poolfs
