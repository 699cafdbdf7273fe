#include "pool/remote/replicas/replica_locator.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "pool/remote/replicas/machine_client.h"

namespace poolfs {
namespace {

using std::chrono::milliseconds;

// The polls of stalled hosts add to the load of a primary that is only slow. So the stall timeout
// grows with its round trip. See journal/partitions/idle-and-overload-traffic.md.
constexpr int kRoundTripsPerStallTimeout = 3;
// The default failover timeout, before which no backup replaces a silent primary.
constexpr milliseconds kMaxStallTimeout{400};
// All hosts of a member stall at once. The fast period grows with their number, so that their polls
// do not saturate the replica that must take over. See journal/core/poll-rate.md.
constexpr std::chrono::microseconds kFastPollPeriodPerPoller{160};
constexpr milliseconds kMinFastPollPeriod{20};
// Below half of the default failover timeout, after which a request for a handover expires.
constexpr milliseconds kMaxFastPollPeriod{160};
// While there is no backup. One lost machine puts up to ten members into that state, on every host.
constexpr milliseconds kMinDegradedPollPeriod{250};
constexpr int kFastPeriodsPerDegradedPeriod = 6;
constexpr milliseconds kSlowPollPeriod{1000};
// Beyond this count the slow period grows, so that the polls of an idle host do not. No
// announcement is lost meanwhile, since it waits in the socket.
constexpr int kPartitionsPerSlowPeriod = 4;
// After the first primary has answered, the other listed addresses get this long to contradict it.
constexpr milliseconds kFirstStatusTimeout{200};

const ReplicaStatus* get_status(const auto& server) {
  return server.status && *server.status ? &**server.status : nullptr;
}

}  // namespace

ReplicaLocator::Server::Server(ReplicaLocator& locator, const std::string& server_address,
                               bool is_in_url)
    : address(server_address),
      is_listed(is_in_url),
      is_in_latest_pair(is_in_url),
      client(address, locator.key_),
      poller(locator.scheduler_,
             std::bind_front(&ReplicaLocator::run_poller, &locator, std::ref(*this))) {}

ReplicaLocator::ReplicaLocator(const std::vector<std::string>& addresses, const TokenKey& key,
                               std::shared_ptr<RingDirectory> ring,
                               std::shared_ptr<TaskScheduler> scheduler)
    : key_(key), ring_(std::move(ring)), scheduler_(std::move(scheduler)) {
  const std::scoped_lock lock(mutex_);
  for (const std::string& address : addresses) add_server(address, true);
  if (const auto source = ring_ ? ring_->find_move_source(addresses) : std::nullopt)
    add_server(*source, false);
}

ReplicaLocator::~ReplicaLocator() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  for (Server& server : servers_) server.poller.stop_and_wait();
}

void ReplicaLocator::add_server(const std::string& address, bool is_listed) {
  if (is_stopping_ || std::ranges::find(servers_, address, &Server::address) != servers_.end()) {
    return;
  }
  if (!is_listed) spdlog::info("{} is announced as a replica", address);
  servers_.emplace_back(*this, address, is_listed).poller.schedule_run();
}

Result<void> ReplicaLocator::wait_for_first_primary(Clock::duration timeout) {
  const auto are_all_polled = [this] {
    return std::ranges::all_of(
        servers_, [](const Server& server) { return server.status || !server.is_listed; });
  };
  std::unique_lock lock(mutex_);
  status_received_.wait_for(lock, timeout, [&] {
    return primary_ != nullptr || !identity_check_ ||
           (are_all_polled() && std::ranges::none_of(servers_, get_status<Server>));
  });
  status_received_.wait_for(lock, kFirstStatusTimeout, are_all_polled);
  TRY(identity_check_);
  if (primary_ == nullptr) return describe_servers();
  return {};
}

Result<ReplicaLocator::Primary> ReplicaLocator::find_primary() {
  const std::scoped_lock lock(mutex_);
  if (primary_ != nullptr) return Primary{primary_->numeric_address, obsolete_source_.get_token()};
  if (!is_pool_replaced()) return describe_servers();
  return make_error(ESTALE, "the servers now have another pool: {}",
                    describe_servers().value().message);
}

// While any replica of the pool answers, it may yet announce the member's new addresses.
bool ReplicaLocator::is_pool_replaced() const {
  const auto may_have_member = [](const Server& server) {
    return get_status(server) != nullptr || (server.is_in_latest_pair && !server.has_other_pool);
  };
  return std::ranges::none_of(servers_, may_have_member) &&
         (!ring_ || !ring_->has_reachable_member());
}

Result<void> ReplicaLocator::confirm_member(const std::string& address,
                                            const std::stop_token& stop_token) {
  const Result<void> check =
      ControlClient(address, key_).fetch_status({}, stop_token).and_then([&](const auto& status) {
        const std::scoped_lock lock(mutex_);
        return check_identity(status.identity);
      });
  if (check) return {};
  return make_error(EHOSTDOWN, "{}: {}", address, describe_error(check.error()));
}

Result<void> ReplicaLocator::check_identity(const MemberIdentity& identity) const {
  MemberIdentity expected = identity_.is_known() ? identity_ : identity;
  if (ring_ && ring_->get_pool_id() != 0) expected.pool_id = ring_->get_pool_id();
  return check_same_member(expected, {.identity = identity});
}

Result<ReplicaStatus> ReplicaLocator::accept_status(Server& server, ReplicaStatus status) {
  Result<void> check = check_identity(status.identity);
  const uint64_t selected_id = ring_ ? ring_->get_pool_id() : 0;
  if (check) {
    if (!identity_.is_known()) identity_ = status.identity;
    // A server that was restarted without its partner stays the primary.
    check = check_same_member(identity_, status);
    if (check) return status;
  } else {
    server.has_other_pool =
        status.identity.pool_id != (selected_id != 0 ? selected_id : identity_.pool_id);
    server.client.close_socket();
    if (primary_ == &server) set_primary(nullptr);
  }
  const auto error = make_error(EINVAL, "{} {}", server.address, check.error().message);
  // The URL is ambiguous, unless the machines have named its pool.
  if (server.is_listed && (selected_id == 0 || !server.has_other_pool)) identity_check_ = error;
  return error;
}

void ReplicaLocator::set_primary(const Server* server) {
  primary_ = server;
  std::exchange(obsolete_source_, {}).request_stop();
}

tl::unexpected<Error> ReplicaLocator::describe_servers() const {
  std::vector<std::string> descriptions;
  for (const Server& server : servers_) {
    std::string description = "no answer";
    if (const ReplicaStatus* status = get_status(server)) {
      description = fmt::format("{}, file {}", get_role_name(status->role),
                                get_file_state_name(status->record.state));
    } else if (server.status) {
      description = describe_error(server.status->error());
    }
    if (should_poll(server)) descriptions.push_back(server.address + ": " + description);
  }
  return make_error(EHOSTDOWN, "no replica is the primary ({})", fmt::join(descriptions, "; "));
}

void ReplicaLocator::search_primary(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  request_polls();
  status_received_.wait_for(lock, stop_token, choose_fast_poll_period(),
                            [this, previous = primary_] { return primary_ != previous; });
}

void ReplicaLocator::request_polls() {
  ++search_count_;
  for (Server& server : servers_) server.poller.schedule_run();
}

// The log may have ended, and each replica then defers its claim until a host polls it.
void ReplicaLocator::record_backup_failure() {
  if (!backup_sockets_.has_log()) return;
  backup_sockets_.select_log(0);
  const std::scoped_lock lock(mutex_);
  // A primary also ignores routes while its join is behind, and each status selects the log again.
  if (Clock::now() - backup_failure_time_ < kSlowPollPeriod) return;
  backup_failure_time_ = Clock::now();
  request_polls();
}

std::vector<ServerRoundTrip> ReplicaLocator::list_round_trips() {
  std::vector<ServerRoundTrip> round_trips;
  const std::scoped_lock lock(mutex_);
  for (const Server& server : servers_) {
    if (server.is_in_latest_pair)
      round_trips.push_back({server.address, server.round_trip.get_average()});
  }
  return round_trips;
}

ReplicaLocator::WaitScope ReplicaLocator::begin_wait() {
  if (wait_count_ == 0) record_progress();
  ++wait_count_;
  return WaitScope(this);
}

ReplicaLocator::Clock::duration ReplicaLocator::get_stall_duration() const {
  return wait_count_ != 0 ? Clock::now() - progress_time_.load() : Clock::duration();
}

std::optional<BackupSocket> ReplicaLocator::take_backup_socket() {
  if (is_primary_busy_.load(std::memory_order_relaxed)) return std::nullopt;
  std::optional<BackupSocket> socket = backup_sockets_.take_socket();
  if (!socket && backup_sockets_.needs_socket()) {
    const std::scoped_lock lock(mutex_);
    if (backup_ != nullptr) backup_->poller.schedule_run();
  }
  return socket;
}

// An announced address is polled while it answers or is still announced, unless an earlier address
// reaches the same process.
bool ReplicaLocator::should_poll(const Server& server) const {
  if (server.is_listed || &server == primary_ || &server == backup_) return true;
  const ReplicaStatus* own_status = get_status(server);
  for (const Server& other : servers_) {
    const ReplicaStatus* status = get_status(other);
    if (status == nullptr) continue;
    if (own_status == nullptr) {
      if (std::ranges::count(status->peer_addresses, server.address) != 0) return true;
    } else if (status->process_id == own_status->process_id) {
      return &other == &server;
    }
  }
  return primary_ == nullptr || get_status(*primary_) == nullptr;
}

// A replica that has just started knows fewer hosts than its partner.
uint64_t ReplicaLocator::count_hosts() const {
  uint64_t count = 0;
  for (const Server& server : servers_) count = std::max(count, server.poller_count);
  return count;
}

milliseconds ReplicaLocator::choose_fast_poll_period() const {
  const auto period = kFastPollPeriodPerPoller * static_cast<uint32_t>(count_hosts());
  return std::clamp(duration_cast<milliseconds>(period), kMinFastPollPeriod, kMaxFastPollPeriod);
}

milliseconds ReplicaLocator::choose_poll_period() {
  // The first poll after a failure of the backup can precede the end of the primary's log.
  const bool may_await_claim =
      wait_count_ != 0 && Clock::now() - backup_failure_time_ < kMinStallTimeout;
  if (primary_ == nullptr || is_stalled() || may_await_claim) return choose_fast_poll_period();
  if (!backup_sockets_.has_log()) {
    return std::max(kMinDegradedPollPeriod,
                    kFastPeriodsPerDegradedPeriod * choose_fast_poll_period());
  }
  const int partition_count = identity_.is_partitioned != 0 ? identity_.member_count : 0;
  return std::max(kSlowPollPeriod, kSlowPollPeriod * partition_count / kPartitionsPerSlowPeriod);
}

ReplicaLocator::Clock::time_point ReplicaLocator::run_poller(Server& server,
                                                             const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const bool is_due = std::exchange(server.search_count, search_count_) != search_count_ ||
                      Clock::now() - server.poll_time >= choose_poll_period();
  if (is_due) server.poll_time = Clock::now();
  const bool is_polled = is_due && should_poll(server);
  lock.unlock();
  if (is_polled) poll_server(server, stop_token);
  open_backup_socket(server, stop_token);
  lock.lock();
  // The pollers of all members run at the same times, so that their thread wakes up once for all.
  const Clock::time_point now = Clock::now();
  return std::min(std::max(server.poll_time + choose_poll_period(), now + kMinFastPollPeriod),
                  now + kMinStallTimeout - now.time_since_epoch() % kMinStallTimeout);
}

Result<ReplicaStatus> ReplicaLocator::fetch_status(Server& server,
                                                   const std::stop_token& stop_token) {
  const StatusRequest request{.is_stalled = is_stalled(),
                              .has_lost_probes = probes_.has_lost_probes(server.address)};
  Result<ReplicaStatus> status = server.client.fetch_status(request, stop_token);
  const bool is_probe = probes_.begin_probe(server.address, status, get_stall_duration(),
                                            Clock::now().time_since_epoch());
  if (!is_probe && (!status || status->is_claim_deferred == 0)) return status;
  status = server.client.exchange_frames(encode_status_request(request, true), stop_token)
               .and_then(decode_status);
  if (is_probe) probes_.record_probe(server.address, status);
  return status;
}

void ReplicaLocator::poll_server(Server& server, const std::stop_token& stop_token) {
  ControlClient& client = server.client;
  Result<ReplicaStatus> status = fetch_status(server, stop_token);
  // One slow poll, as after a pause, does not count, and one fast poll outweighs the average.
  const milliseconds round_trip = duration_cast<milliseconds>(
      std::min<Clock::duration>(server.round_trip.get_average(), client.get_latest_wait_time()));
  if (status || status.error().code == ETIMEDOUT)
    server.round_trip.record_sample(client.get_latest_wait_time());
  std::unique_lock lock(mutex_);
  server.has_other_pool = false;
  if (status) status = accept_status(server, std::move(*status));
  if (status && ring_ && status->table_version > ring_->get_table_version()) {
    const uint64_t pool_id = identity_.pool_id;
    lock.unlock();
    // A server without a file has no identity, and may have the table of another pool.
    const auto reply = send_machine_request(client, {}, stop_token);
    if (reply && reply->table.pool_id == pool_id) ring_->merge_table(reply->table);
    lock.lock();
  }
  if (status) {
    server.numeric_address = client.get_numeric_address();
    server.poller_count = status->poller_count;
    for (const std::string& address : status->peer_addresses) add_server(address, false);
  }
  for (const std::string& address : client.take_announced_addresses()) add_server(address, false);
  server.status = std::move(status);
  select_roles(server);
  if (const ReplicaStatus* latest = get_status(server); latest != nullptr && primary_ == &server) {
    request_limit_ = choose_request_limit(latest->descriptor_budget, count_hosts());
    stall_timeout_ =
        std::clamp(kRoundTripsPerStallTimeout * round_trip, kMinStallTimeout, kMaxStallTimeout);
  } else if (primary_ == nullptr || primary_ == &server) {
    stall_timeout_ = kMinStallTimeout;
  }
  update_latest_pair();
  if (ring_ && identity_.is_known()) exchange_ring_addresses(server);
  status_received_.notify_all();
}

void ReplicaLocator::exchange_ring_addresses(const Server& server) {
  ring_->record_reachability(identity_.member_index,
                             std::ranges::any_of(servers_, [](const Server& other) {
                               const ReplicaStatus* status = get_status(other);
                               return status != nullptr && status->identity.is_known();
                             }));
  const ReplicaStatus* status = get_status(server);
  // A machine that was replaced in a move is unassigned.
  if (status != nullptr && status->role != ReplicaRole::kUnassigned) {
    return ring_->record_replica(identity_.member_index, status->file_index, server.address);
  }
  for (const std::string& address : ring_->list_replicas(identity_.member_index)) {
    add_server(address, false);
  }
}

void ReplicaLocator::select_roles(Server& server) {
  const ReplicaStatus* status = get_status(server);
  if (status != nullptr && status->role == ReplicaRole::kBackup) {
    if (backup_ == nullptr || server.is_listed) backup_ = &server;
    if (backup_ == &server) backup_sockets_.select_log(status->record.log_id);
  } else if (backup_ == &server) {
    backup_ = nullptr;
    backup_sockets_.select_log(0);
  }
  if (status == nullptr) return;  // The primary may only be slow.

  const bool is_primary = status->role == ReplicaRole::kPrimary;
  const bool is_better = primary_ == nullptr || status->record.term > primary_term_ ||
                         (status->record.term == primary_term_ && get_status(*primary_) == nullptr);
  const bool is_changed = primary_ == &server ? !is_primary : is_primary && is_better;
  if (is_changed) {
    if (is_primary && primary_term_ != 0) spdlog::info("{} is the primary now", server.address);
    set_primary(is_primary ? &server : nullptr);
  }
  if (primary_ == &server) primary_term_ = status->record.term;
}

void ReplicaLocator::update_latest_pair() {
  if (primary_ == nullptr || backup_ == nullptr || get_status(*primary_) == nullptr ||
      get_status(*primary_)->backup_log_id != get_status(*backup_)->record.log_id) {
    return;
  }
  for (Server& server : servers_)
    server.is_in_latest_pair = &server == primary_ || &server == backup_;
}

void ReplicaLocator::open_backup_socket(const Server& server, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (backup_ != &server || !backup_sockets_.needs_socket()) return;
  const uint64_t log_id = get_status(server)->record.log_id;
  lock.unlock();
  if (auto socket = BackupSocket::open_socket(server.numeric_address, key_, log_id, stop_token)) {
    backup_sockets_.add_socket(std::move(*socket));
  } else {
    record_backup_failure();
  }
}

}  // namespace poolfs
