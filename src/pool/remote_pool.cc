#include "pool/remote_pool.h"

#include <algorithm>
#include <optional>

#include "pool/batch_codec.h"

namespace poolfs {

// R11: a batch is sent at most once. After any failure the socket is dropped, and the server ends
// its handler when the next generation registers.
class RemotePool::Connection final : public PoolConnection {
 public:
  Connection(ServerConnector& connector, uint64_t incarnation)
      : connector_(connector),
        identity_{.incarnation = incarnation, .connection_id = generate_random_id()} {}

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& stop_token) override {
    if (!socket_) return make_error(ECONNRESET);
    if (std::ranges::all_of(batch, is_prefetch)) return batch.size();
    TRY(validate_batch(batch, connector_.get_pool_size()));
    TRY(encode_batch(batch, request_));
    Result<size_t> result =
        socket_->socket.exchange_frames(request_, kMaxFrameBodySize, stop_token)
            .and_then([&](const Frame& frame) { return accept_result(frame, batch); });
    release_buffer(request_);
    socket_->socket.release_frame();
    if (result) return result;
    socket_.reset();
    if (stop_token.stop_requested()) return make_error(EINTR);
    return make_error(ECONNRESET, "{}: {}", connector_.get_url(), describe_error(result.error()));
  }

  Result<void> reconnect(const std::stop_token& stop_token) override {
    socket_.reset();
    socket_ = TRY(connector_.wait_for_socket(identity_, stop_token));
    return {};
  }

 private:
  static bool is_prefetch(const PoolOperation& operation) {
    return operation.kind == PoolOperation::Kind::kPrefetch;
  }

  Result<size_t> accept_result(const Frame& frame, std::span<PoolOperation> batch) {
    const size_t failed_index = TRY(decode_batch_result(frame, batch));
    if (!connector_.record_reply({socket_->run_id, TRY(decode_result_position(frame))})) {
      return make_error(ECONNRESET, "the result is from a previous server process");
    }
    return failed_index;
  }

  ServerConnector& connector_;
  ConnectionIdentity identity_;
  std::optional<RunSocket> socket_;
  ByteBuffer request_;
};

Result<std::shared_ptr<RemotePool>> RemotePool::open_url(const std::string& url,
                                                         const RemotePoolOptions& options) {
  const TokenKey key = TRY(load_token_key(options.token_file));
  auto pool = std::make_shared<RemotePool>(url, key, options);
  TRY(pool->connector_.open_socket({.connection_id = generate_random_id()}, {}));
  return pool;
}

std::unique_ptr<PoolConnection> RemotePool::create_connection(uint64_t incarnation) {
  return std::make_unique<Connection>(connector_, incarnation);
}

Result<void> RemotePool::revoke_incarnation(uint64_t incarnation) {
  if (incarnation == 0) return make_error(EINVAL, "incarnation 0 belongs to no host");
  ClientSocket socket =
      TRY(connector_.open_socket({.connection_id = generate_random_id()}, {})).socket;
  ByteBuffer request;
  encode_message(FrameType::kRevoke, incarnation, request);
  return expect_frame_type(TRY(socket.exchange_frames(request, kMaxHandshakeBodySize, {})),
                           FrameType::kRevokeResult);
}

}  // namespace poolfs
