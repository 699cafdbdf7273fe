#include "pool/remote/remote_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "common/thread/atomic_maximum.h"
#include "common/thread/interruptible_sleep.h"
#include "pool/protocol/batch_codec.h"
#include "pool/remote/batch_coalescer.h"
#include "pool/size_word.h"

namespace poolfs {
namespace {

using Clock = RetryTimer::Clock;

constexpr std::chrono::milliseconds kRevocationRetryDelay{20};
// The duration of a larger request depends on the bandwidth.
constexpr size_t kMaxTimedRequestSize = size_t{64} << 10;

Result<void> send_revocation(ClientSocket& socket, uint64_t incarnation,
                             const std::stop_token& stop_token) {
  ByteBuffer request;
  encode_message(FrameType::kRevoke, incarnation, request);
  return expect_frame_type(TRY(socket.exchange_frames(request, kMaxHandshakeBodySize, stop_token)),
                           FrameType::kRevokeResult);
}

}  // namespace

// What the connections of one incarnation share.
struct RemotePool::Transport {
  Transport(ServerConnector& server_connector, TrafficMeter& traffic_meter, uint64_t incarnation)
      : connector(server_connector), meter(traffic_meter), sockets(connector, incarnation) {}

  RequestOutcome execute_request(std::span<PoolOperation> operations, uint64_t epoch,
                                 const std::stop_token& stop_token) {
    const Clock::time_point start_time = Clock::now();
    RequestOutcome outcome = sockets.finish_request(
        sockets.start_request(operations, epoch, stop_token), operations, stop_token);
    const Clock::duration latency = Clock::now() - start_time;
    const size_t size = estimate_transfer_size(operations);
    if (outcome.result && connector.get_locator() == nullptr && size <= kMaxTimedRequestSize)
      connector.record_round_trip(latency);
    record_request(latency, size, outcome);
    return outcome;
  }

  // Records only the remaining wait, since the caller may have waited for a slower server first.
  RequestOutcome finish_request(SocketPool::StartedRequest request,
                                std::span<PoolOperation> operations,
                                const std::stop_token& stop_token) {
    const Clock::time_point start_time = Clock::now();
    RequestOutcome outcome = sockets.finish_request(std::move(request), operations, stop_token);
    record_request(Clock::now() - start_time, estimate_transfer_size(operations), outcome);
    return outcome;
  }

  void record_request(Clock::duration latency, size_t size, const RequestOutcome& outcome) {
    meter.record_request(latency, size, !outcome.result && outcome.result.error().code != EINTR);
    if (const ReplicaLocator* locator = connector.get_locator())
      coalescer.get_limiter().set_limit(locator->get_request_limit());
  }

  ServerConnector& connector;
  TrafficMeter& meter;
  SocketPool sockets;
  BatchCoalescer coalescer{std::bind_front(&Transport::execute_request, this)};
};

// R11: a batch is sent at most once. After any failure, nothing is sent before reconnect().
class RemotePool::Connection final : public PoolConnection {
 public:
  Connection(std::shared_ptr<Transport> transport, RemotePool& pool)
      : transport_(std::move(transport)), pool_(pool) {}

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& stop_token) override {
    Result<bool> is_needed = needs_request(batch);
    if (!is_needed && is_needed.error().code == EFAULT && growth_.size_word_address) {
      TRY(load_size_word(*growth_.size_word_address, stop_token));
      is_needed = needs_request(batch);
    }
    if (!TRY(std::move(is_needed))) return batch.size();
    start_time_ = Clock::now();
    return accept_outcome(batch, transport_->coalescer.execute_batch(batch, epoch_, stop_token));
  }

  // Bypasses the coalescer: a group could not be sent while its members wait for other servers.
  // Without a permit, it leaves the batch to finish_batch().
  void start_batch(std::span<PoolOperation> batch, const std::stop_token& stop_token) override {
    if (!needs_request(batch).value_or(false)) return;
    permit_ = transport_->coalescer.get_limiter().try_acquire_permit(RequestKind::kStarted);
    if (!permit_) return;
    start_time_ = Clock::now();
    started_request_ = transport_->sockets.start_request(batch, epoch_, stop_token);
  }

  Result<size_t> finish_batch(std::span<PoolOperation> batch,
                              const std::stop_token& stop_token) override {
    const RequestLimiter::Permit permit = std::move(permit_);
    auto request = std::exchange(started_request_, std::nullopt);
    if (!request) return execute(batch, stop_token);
    return accept_outcome(batch,
                          transport_->finish_request(std::move(*request), batch, stop_token));
  }

  Result<void> reconnect(const std::stop_token& stop_token) override {
    is_broken_ = true;
    const auto epoch = transport_->sockets.reconnect(epoch_, broken_socket_id_, stop_token);
    if (!epoch) retry_timer_.clear_failures();  // The call ends, and the next has its own timeout.
    epoch_ = TRY(epoch);
    broken_socket_id_ = 0;
    TRY(check_fixed_epoch());
    if (retry_timer_.take_timeout()) {
      const auto error =
          make_error(ETIMEDOUT,
                     "{}: the server accepts connections, but a request has failed for the whole "
                     "reconnect timeout; check its log, and the MTU of the network",
                     connector_.get_url());
      spdlog::error("{}", error.value().message);
      return error;
    }
    is_broken_ = false;
    return {};
  }

  void record_progress() override { retry_timer_.clear_failures(); }

 private:
  static bool is_prefetch(const PoolOperation& operation) {
    return operation.kind == PoolOperation::Kind::kPrefetch;
  }

  Result<void> check_fixed_epoch() {
    if (pool_.fixed_incarnation_ == 0) return {};
    uint64_t first_epoch = 0;
    if (pool_.fixed_epoch_.compare_exchange_strong(first_epoch, epoch_) || first_epoch == epoch_)
      return {};
    return make_error(ECANCELED, "{}: the server has changed, or has revoked this process's access",
                      connector_.get_url());
  }

  Result<void> load_size_word(PoolOffset address, const std::stop_token& stop_token) {
    Word word;
    PoolOperation load = PoolOperation::make_load(address, {&word, 1});
    TRY(execute({&load, 1}, stop_token));
    raise_maximum(growth_.size, decode_size_word(word).value_or(0));
    return {};
  }

  // An invalid batch fails here, where it breaks no socket and no other batch of a group.
  Result<bool> needs_request(std::span<const PoolOperation> batch) const {
    if (is_broken_) return make_error(ECONNRESET);
    if (std::ranges::all_of(batch, is_prefetch)) return false;
    TRY(validate_batch(batch, std::max(connector_.get_pool_size(), growth_.size.load())));
    TRY(check_batch_limits(batch));
    return true;
  }

  Result<size_t> accept_outcome(std::span<const PoolOperation> batch, RequestOutcome outcome) {
    if (outcome.result) {
      if (retry_timer_.has_failure()) retry_timer_.record_success(estimate_transfer_size(batch));
    } else if (outcome.broken_socket_id != 0 && outcome.result.error().code != EINTR) {
      retry_timer_.record_failure(estimate_transfer_size(batch), start_time_, Clock::now());
    }
    is_broken_ = !outcome.result;
    broken_socket_id_ = outcome.broken_socket_id;
    return std::move(outcome.result);
  }

  const std::shared_ptr<Transport> transport_;
  RemotePool& pool_;
  const ServerConnector& connector_ = pool_.connector_;
  Growth& growth_ = pool_.growth_;
  RetryTimer retry_timer_ = connector_.make_retry_timer();
  Clock::time_point start_time_{};  // Of the latest request.
  bool is_broken_ = true;
  uint64_t epoch_ = 0;
  uint64_t broken_socket_id_ = 0;
  RequestLimiter::Permit permit_;  // Of `started_request_`.
  std::optional<SocketPool::StartedRequest> started_request_;
};

Result<std::shared_ptr<RemotePool>> RemotePool::open_url(const std::string& url,
                                                         const RemotePoolOptions& options) {
  return open_url(url, TRY(load_token_key(options.token_file)), options);
}

Result<std::shared_ptr<RemotePool>> RemotePool::open_url(const std::string& url,
                                                         const TokenKey& key,
                                                         const RemotePoolOptions& options) {
  auto pool = std::make_shared<RemotePool>(url, key, options);
  TRY(pool->connector_.open_first_socket());
  return pool;
}

Result<void> RemotePool::hold_socket() {
  const auto connection = create_connection(0);
  TRY(connection->reconnect({}));
  const std::scoped_lock lock(mutex_);
  held_transport_ = transports_[fixed_incarnation_].lock();
  return {};
}

std::unique_ptr<PoolConnection> RemotePool::create_connection(uint64_t incarnation) {
  const std::scoped_lock lock(mutex_);
  if (incarnation != 0) held_transport_.reset();
  if (fixed_incarnation_ != 0) incarnation = fixed_incarnation_;
  std::erase_if(transports_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Transport> transport = transports_[incarnation].lock();
  if (!transport) {
    transport = std::make_shared<Transport>(connector_, meter_, incarnation);
    transports_[incarnation] = transport;
  }
  return std::make_unique<Connection>(std::move(transport), *this);
}

Result<void> RemotePool::revoke_incarnation(uint64_t incarnation) {
  if (incarnation == 0) return make_error(EINVAL, "incarnation 0 belongs to no host");
  const ReplicaLocator::WaitScope wait = connector_.begin_wait();
  RunSocket connection = TRY(connector_.open_socket({.connection_id = generate_random_id()}, {}));
  return send_revocation(connection.socket, incarnation, {});
}

// A repeated revocation does no harm, since a fenced incarnation never becomes live again.
Result<void> RemotePool::revoke_with_retries(uint64_t incarnation,
                                             const std::stop_token& stop_token) {
  if (incarnation == 0) return revoke_incarnation(incarnation);
  const ReplicaLocator::WaitScope wait = connector_.begin_wait();
  RetryTimer retry_timer = connector_.make_retry_timer();
  while (true) {
    ConnectionIdentity identity;
    RunSocket connection = TRY(connector_.wait_for_socket(identity, stop_token));
    const Clock::time_point start_time = Clock::now();
    const Result<void> result = send_revocation(connection.socket, incarnation, stop_token);
    if (result) return {};
    retry_timer.record_failure(sizeof(incarnation), start_time, Clock::now());
    if (retry_timer.take_timeout()) {
      return make_error(ETIMEDOUT, "{}: cannot revoke a host: {}", get_location(),
                        describe_error(result.error()));
    }
    sleep_unless_stopped(kRevocationRetryDelay, stop_token);
  }
}

}  // namespace poolfs
