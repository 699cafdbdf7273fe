#include "pool/remote/server_connector.h"

#include <algorithm>

#include "common/exponential_backoff.h"
#include "common/net/socket_address.h"
#include "common/thread/interruptible_sleep.h"
#include "pool/pool_url.h"

namespace poolfs {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMinRetryDelay{2};
constexpr milliseconds kMaxRetryDelay{250};
// One probe of a replicated member outlasts a failover, so that no backoff is added to that.
constexpr milliseconds kReplicaProbeDuration{2000};
constexpr milliseconds kMaxStallTimeout{5000};

// One stalled connection must be replaced well before calls fail.
milliseconds choose_stall_timeout(const RemotePoolOptions& options) {
  return options.stall_timeout.value_or(
      std::clamp(options.reconnect_timeout.value_or(milliseconds::max()) / 2, milliseconds(1),
                 kMaxStallTimeout));
}

}  // namespace

void RunSocket::add_interrupter(const std::stop_token& token) {
  interrupters.push_back(std::make_unique<Interrupter>(
      token, [descriptor = socket.get_descriptor()] { shutdown(descriptor, SHUT_RDWR); }));
}

ServerConnector::ServerConnector(std::string url, const TokenKey& key,
                                 const RemotePoolOptions& options)
    : url_(std::move(url)),
      key_(key),
      ring_(options.ring),
      scheduler_(options.scheduler),
      reconnect_timeout_(options.reconnect_timeout),
      stall_timeout_(choose_stall_timeout(options)),
      outages_(url_, options.reconnect_timeout, stall_timeout_,
               std::bind_front(&ServerConnector::probe_server, this), scheduler_) {}

ServerStatus ServerConnector::get_status() {
  ServerStatus status = outages_.get_status();
  if (ReplicaLocator* locator = locator_) {
    status.round_trips = locator->list_round_trips();
    MemberAddresses addresses;
    for (const ServerRoundTrip& server : status.round_trips) addresses.push_back(server.address);
    status.url = format_member_url(addresses);
  } else {
    status.round_trips = {{url_.substr(kTcpScheme.size()), round_trip_.get_average()}};
  }
  return status;
}

void ServerConnector::record_failed_request(const Error& error) {
  // After any other error, the reconnection shows at once whether the server is gone.
  if (error.code != ETIMEDOUT) return;
  outages_.record_failure({error.code, fmt::format("{}: {}", url_, describe_error(error))},
                          stall_timeout_);
}

ReplicaLocator::WaitScope ServerConnector::begin_wait() const {
  ReplicaLocator* locator = locator_;
  return locator != nullptr ? locator->begin_wait() : nullptr;
}

Result<void> ServerConnector::start_locator() {
  const std::scoped_lock lock(address_mutex_);
  if (owned_locator_) return {};
  owned_locator_ = std::make_unique<ReplicaLocator>(TRY(parse_pool_url(url_)).members[0], key_,
                                                    ring_, scheduler_);
  locator_ = owned_locator_.get();
  return {};
}

Result<void> ServerConnector::open_first_socket() {
  const auto try_connection = [this] {
    return open_socket({.connection_id = generate_random_id()}, {}).map([](const RunSocket&) {});
  };
  if (TRY(parse_pool_url(url_)).members[0].size() > 1) {
    TRY(start_locator());
  } else if (Result<void> result = try_connection(); locator_ == nullptr) {
    return result;
  }
  // A backup asks for the role of an unreachable primary only while a host waits (rule 17).
  const ReplicaLocator::WaitScope wait = begin_wait();
  if (const auto result = wait->wait_for_first_primary(stall_timeout_); !result) {
    return make_error(result.error().code, "{}: {}", url_, result.error().message);
  }
  return probe_server({});
}

Result<RunSocket> ServerConnector::open_socket(const ConnectionIdentity& identity,
                                               const std::stop_token& stop_token) {
  if (outages_.has_outage()) return make_error(ETIMEDOUT, "{}: the server is unreachable", url_);
  std::unique_lock lock(address_mutex_);
  const std::string address = address_;
  lock.unlock();
  const auto start_time = OutageTracker::Clock::now();
  Result<RunSocket> socket = connect_to_member(address, identity, stop_token);
  if (!socket && pool_size_ != 0 && socket.error().code != ESTALE && !stop_token.stop_requested()) {
    outages_.record_failure(socket.error(), OutageTracker::Clock::now() - start_time);
  }
  return socket;
}

// A server that was restarted with a wrong token or version is waited for too: the operator can
// correct that. Each connection finds ESTALE by itself.
Result<void> ServerConnector::probe_server(const std::stop_token& stop_token) {
  const ReplicaLocator::WaitScope wait = begin_wait();
  const auto deadline = OutageTracker::Clock::now() + kReplicaProbeDuration;
  while (true) {
    auto socket = connect_to_member(url_, {.connection_id = generate_random_id()}, stop_token);
    if (socket || socket.error().code == ESTALE) return {};
    if (!wait || stop_token.stop_requested() || OutageTracker::Clock::now() > deadline) {
      return tl::make_unexpected(std::move(socket.error()));
    }
    wait->search_primary(stop_token);
  }
}

Result<RunSocket> ServerConnector::connect_to_member(const std::string& address,
                                                     const ConnectionIdentity& identity,
                                                     const std::stop_token& stop_token) {
  const ReplicaLocator::WaitScope wait = begin_wait();
  if (!wait) {
    Result<RunSocket> socket = connect_to(address, identity, stop_token);
    if (socket ? (socket->epoch & kReplicaEpochFlag) != 0 : socket.error().code == kNotPrimary) {
      TRY(start_locator());
    }
    return socket;
  }
  const auto primary = wait->find_primary();
  if (!primary) return make_error(primary.error().code, "{}: {}", url_, primary.error().message);
  std::stop_source attempt;
  const auto end_attempt = [&attempt] { attempt.request_stop(); };
  const std::stop_callback on_stop(stop_token, end_attempt);
  const std::stop_callback on_failover(primary->obsolete_token, end_attempt);
  Result<RunSocket> socket = connect_to(primary->address, identity, attempt.get_token());
  if (socket) {
    socket->add_interrupter(primary->obsolete_token);
  } else if (socket.error().code == ESTALE) {
    // The handshake names no member, and another member lacks this one's batches too.
    TRY(wait->confirm_member(primary->address, attempt.get_token()));
  }
  return socket;
}

Result<RunSocket> ServerConnector::connect_to(const std::string& address,
                                              const ConnectionIdentity& identity,
                                              const std::stop_token& stop_token) {
  auto result = [&]() -> Result<RunSocket> {
    // Nothing repeats the first connection, so a short `reconnect_timeout` must not shorten it.
    const auto timeout =
        pool_size_ == 0 ? std::max(stall_timeout_, kMaxStallTimeout) : stall_timeout_;
    ClientSocket socket = TRY(ClientSocket::connect_to(address, timeout, stop_token));
    if (auto peer_address = socket.get_peer_address()) {
      const std::scoped_lock lock(address_mutex_);
      address_ = std::move(*peer_address);
    }
    const HistoryPoint point = history_.get_latest_point();
    const ServerHello server_hello = TRY(socket.authenticate(key_, identity, stop_token, point));
    if (pool_size_ == 0) pool_size_ = server_hello.pool_size;
    if (server_hello.pool_size != pool_size_) {
      return make_error(ESTALE, "the server now has another pool, of {} bytes instead of {}",
                        server_hello.pool_size, pool_size_);
    }
    TRY(history_.accept_run(point, server_hello.run_id, server_hello.retained_position));
    return RunSocket{std::move(socket), server_hello.run_id, server_hello.epoch};
  }();
  if (!result)
    return make_error(result.error().code, "{}: {}", url_, describe_error(result.error()));
  result->add_interrupter(outages_.get_timeout_token());
  return result;
}

Result<RunSocket> ServerConnector::wait_for_socket(ConnectionIdentity& identity,
                                                   const std::stop_token& stop_token) {
  for (ExponentialBackoff backoff(kMinRetryDelay, kMaxRetryDelay);;) {
    TRY(outages_.wait_for_server(stop_token));
    identity.connection_id = generate_random_id();
    Result<RunSocket> socket = open_socket(identity, stop_token);
    if (socket || socket.error().code == ESTALE) return socket;
    sleep_unless_stopped(backoff.take_delay(), stop_token);
  }
}

}  // namespace poolfs
