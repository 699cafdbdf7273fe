#include "pool/server_connector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/interruptible_sleep.h"

namespace poolfs {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMinRetryDelay{2};
constexpr milliseconds kMaxRetryDelay{250};

}  // namespace

Result<RunSocket> ServerConnector::open_socket(const ConnectionIdentity& identity,
                                               const std::stop_token& stop_token) {
  auto result = [&]() -> Result<RunSocket> {
    ClientSocket socket = TRY(ClientSocket::connect_to(url_, options_.stall_timeout, stop_token));
    const HistoryPoint point = history_.get_latest_point();
    const Welcome welcome = TRY(socket.authenticate(key_, identity, stop_token, point));
    if (pool_size_ == 0) pool_size_ = welcome.pool_size;
    if (welcome.pool_size != pool_size_) {
      return make_error(ESTALE, "the server now has another pool, of {} bytes instead of {}",
                        welcome.pool_size, pool_size_);
    }
    TRY(history_.accept_run(point, welcome.run_id, welcome.retained_position));
    return RunSocket{std::move(socket), welcome.run_id, welcome.epoch};
  }();
  if (result) return result;
  return make_error(result.error().code, "{}: {}", url_, describe_error(result.error()));
}

// A server that was restarted with a wrong token or version is waited for too: the operator can
// correct that, and the outcome of a request may still be unknown.
Result<RunSocket> ServerConnector::wait_for_socket(ConnectionIdentity& identity,
                                                   const std::stop_token& stop_token) {
  const auto start_time = std::chrono::steady_clock::now();
  for (milliseconds delay = kMinRetryDelay; !stop_token.stop_requested();
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    identity.connection_id = generate_random_id();
    Result<RunSocket> socket = open_socket(identity, stop_token);
    if (socket && logged_error_code_.exchange(0) != 0) spdlog::info("{}: reconnected", url_);
    if (socket || socket.error().code == ESTALE) return socket;
    if (stop_token.stop_requested()) break;
    if (const auto& timeout = options_.reconnect_timeout;
        timeout && std::chrono::steady_clock::now() - start_time >= *timeout) {
      return make_error(ETIMEDOUT, "{}; stopped reconnecting after {} ms", socket.error().message,
                        timeout->count());
    }
    if (logged_error_code_.exchange(socket.error().code) != socket.error().code) {
      spdlog::warn("{}; retrying", socket.error().message);
    }
    sleep_unless_stopped(delay, stop_token);
  }
  return make_error(EINTR);
}

}  // namespace poolfs
