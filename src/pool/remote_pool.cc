#include "pool/remote_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "common/interruptible_sleep.h"
#include "pool/batch_codec.h"

namespace poolfs {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMinRetryDelay{2};
constexpr milliseconds kMaxRetryDelay{250};

}  // namespace

// R11: a batch is sent at most once. After any failure the socket is dropped, and the server ends
// its handler when the next generation registers.
class RemotePool::Connection final : public PoolConnection {
 public:
  Connection(RemotePool& pool, uint64_t incarnation)
      : pool_(pool), identity_{.incarnation = incarnation, .connection_id = generate_random_id()} {}

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& stop_token) override {
    if (!socket_) return make_error(ECONNRESET);
    if (std::ranges::all_of(batch, is_prefetch)) return batch.size();
    TRY(validate_batch(batch, pool_.size_));
    TRY(encode_batch(batch, request_));
    Result<size_t> result =
        socket_->socket.exchange_frames(request_, kMaxFrameBodySize, stop_token)
            .and_then([&](const Frame& frame) { return accept_result(frame, batch); });
    release_buffer(request_);
    socket_->socket.release_frame();
    if (result) return result;
    socket_.reset();
    if (stop_token.stop_requested()) return make_error(EINTR);
    return make_error(ECONNRESET, "{}: {}", pool_.url_, describe_error(result.error()));
  }

  Result<void> reconnect(const std::stop_token& stop_token) override {
    socket_.reset();
    socket_ = TRY(pool_.wait_for_socket(identity_, stop_token));
    return {};
  }

 private:
  static bool is_prefetch(const PoolOperation& operation) {
    return operation.kind == PoolOperation::Kind::kPrefetch;
  }

  Result<size_t> accept_result(const Frame& frame, std::span<PoolOperation> batch) {
    const size_t failed_index = TRY(decode_batch_result(frame, batch));
    if (!pool_.history_.record_reply({socket_->run_id, TRY(decode_result_position(frame))})) {
      return make_error(ECONNRESET, "the result is from a previous server process");
    }
    return failed_index;
  }

  RemotePool& pool_;
  ConnectionIdentity identity_;
  std::optional<RunSocket> socket_;
  ByteBuffer request_;
};

Result<std::shared_ptr<RemotePool>> RemotePool::open_url(const std::string& url,
                                                         const RemotePoolOptions& options) {
  const TokenKey key = TRY(load_token_key(options.token_file));
  auto pool = std::make_shared<RemotePool>(url, key, options);
  TRY(pool->open_socket({.connection_id = generate_random_id()}, {}));
  return pool;
}

std::unique_ptr<PoolConnection> RemotePool::create_connection(uint64_t incarnation) {
  return std::make_unique<Connection>(*this, incarnation);
}

Result<void> RemotePool::revoke_incarnation(uint64_t incarnation) {
  if (incarnation == 0) return make_error(EINVAL, "incarnation 0 belongs to no host");
  ClientSocket socket = TRY(open_socket({.connection_id = generate_random_id()}, {})).socket;
  ByteBuffer request;
  encode_message(FrameType::kRevoke, incarnation, request);
  return expect_frame_type(TRY(socket.exchange_frames(request, kMaxHandshakeBodySize, {})),
                           FrameType::kRevokeResult);
}

Result<RemotePool::RunSocket> RemotePool::open_socket(const ConnectionIdentity& identity,
                                                      const std::stop_token& stop_token) {
  auto result = [&]() -> Result<RunSocket> {
    ClientSocket socket = TRY(ClientSocket::connect_to(url_, options_.stall_timeout, stop_token));
    const HistoryPoint point = history_.get_latest_point();
    const Welcome welcome = TRY(socket.authenticate(key_, identity, stop_token, point));
    if (size_ == 0) size_ = welcome.pool_size;
    if (welcome.pool_size != size_) {
      return make_error(ESTALE, "the server now has another pool, of {} bytes instead of {}",
                        welcome.pool_size, size_);
    }
    TRY(history_.accept_run(point, welcome.run_id, welcome.retained_position));
    return RunSocket{std::move(socket), welcome.run_id};
  }();
  if (result) return result;
  return make_error(result.error().code, "{}: {}", url_, describe_error(result.error()));
}

// A server that was restarted with a wrong token or version is waited for too: the operator can
// correct that, and the outcome of a request may still be unknown.
Result<RemotePool::RunSocket> RemotePool::wait_for_socket(ConnectionIdentity& identity,
                                                          const std::stop_token& stop_token) {
  const auto start_time = std::chrono::steady_clock::now();
  for (milliseconds delay = kMinRetryDelay; !stop_token.stop_requested();
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    ++identity.generation;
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
