#include "fault_proxy.h"

#include <algorithm>
#include <atomic>
#include <limits>

#include "pool/batch_codec.h"
#include "pool/socket_address.h"
#include "raw_socket.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

using Kind = PoolOperation::Kind;

ByteBuffer encode_frame(const Frame& frame) {
  ByteBuffer bytes;
  FrameWriter writer(bytes, frame.type);
  writer.append_bytes(frame.body);
  writer.finish_frame();
  return bytes;
}

ByteBuffer encode_operations(std::span<const PoolOperation> batch) {
  ByteBuffer bytes;
  REQUIRE(encode_batch(batch, bytes));
  return bytes;
}

bool is_modifying(const PoolOperation& operation) {
  return operation.kind == Kind::kWrite || operation.kind == Kind::kStore ||
         operation.kind == Kind::kCas;
}

bool is_separator(const PoolOperation& operation) {
  return operation.kind == Kind::kFence && operation.is_required;
}

// Even cut points are boundaries, and odd ones lie inside an operation.
size_t get_cut_offset(std::span<const PoolOperation> batch, size_t cut_index) {
  return (encode_operations(batch.first(cut_index / 2)).size() +
          encode_operations(batch.first((cut_index + 1) / 2)).size()) /
         2;
}

std::vector<PoolOperation> get_prefix(std::span<const PoolOperation> batch, size_t cut_index) {
  std::vector<PoolOperation> prefix(batch.begin(), batch.begin() + cut_index / 2);
  if (cut_index % 2 == 1 && batch[cut_index / 2].kind == Kind::kWrite) {
    prefix.emplace_back(batch[cut_index / 2]).length /= 2;
  }
  return prefix;
}

bool is_batch_result(const Result<Frame>& reply) {
  return reply && reply->type == FrameType::kBatchResult;
}

}  // namespace

FaultProxy::FaultProxy(std::string server_address) : server_address_(std::move(server_address)) {
  LoopbackListener listener = listen_on_loopback();
  listener_ = std::move(listener.socket);
  url_ = listener.url;
  acceptor_ = std::jthread(std::bind_front(&FaultProxy::accept_connections, this));
}

FaultProxy::~FaultProxy() = default;

void FaultProxy::arm_fault(Fault fault) {
  const std::scoped_lock lock(mutex_);
  fault_ = std::move(fault);
  fault_status_ = FaultStatus::kBatchNotReached;
  delayed_batch_.reset();
}

FaultStatus FaultProxy::get_fault_status() {
  const std::scoped_lock lock(mutex_);
  return fault_status_;
}

void FaultProxy::disarm_fault() {
  const std::scoped_lock lock(mutex_);
  fault_.reset();
}

bool FaultProxy::deliver_delayed_bytes() {
  const std::scoped_lock lock(mutex_);
  DelayedBatch& delayed = delayed_batch_.value();
  return is_batch_result(delayed.server.exchange_frames(
      std::span(delayed.request).subspan(delayed.sent_size), kMaxFrameBodySize, {}));
}

bool FaultProxy::replay_on_new_connection() {
  const std::scoped_lock lock(mutex_);
  ClientSocket server = connect_raw_socket(server_address_);
  REQUIRE(server.exchange_frames({}, kMaxHandshakeBodySize, {}));
  REQUIRE(server.exchange_frames(delayed_batch_.value().hello, kMaxHandshakeBodySize, {}));
  return is_batch_result(server.exchange_frames(delayed_batch_->request, kMaxFrameBodySize, {}));
}

void FaultProxy::accept_connections(const std::stop_token& stop_token) {
  struct Relay {
    FileDescriptor client;
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };
  const std::stop_callback waker(stop_token, [this] { shutdown(listener_.get(), SHUT_RDWR); });
  std::list<Relay> relays;
  while (!stop_token.stop_requested()) {
    FileDescriptor client(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!client.is_valid()) continue;
    relays.remove_if([](const Relay& relay) { return relay.is_finished.load(); });
    Relay& relay = relays.emplace_back();
    relay.client = std::move(client);
    relay.thread = std::jthread([this, &relay](const std::stop_token& relay_stop_token) {
      const auto close_client = [&relay] { shutdown(relay.client.get(), SHUT_RDWR); };
      const std::stop_callback interrupter(relay_stop_token, close_client);
      std::ignore = relay_frames(relay.client.get(), relay_stop_token);
      close_client();
      relay.is_finished = true;
    });
  }
}

Result<void> FaultProxy::relay_frames(int client, const std::stop_token& stop_token) {
  ClientSocket server = TRY(ClientSocket::connect_to(server_address_, kSocketTimeout, stop_token));
  FrameAssembler assembler;
  ByteBuffer hello;
  ByteBuffer request;
  std::vector<PoolOperation> batch;
  while (true) {
    const Frame reply = TRY(server.exchange_frames(request, kMaxFrameBodySize, stop_token));
    TRY(send_all(client, encode_frame(reply)));
    const Frame frame = TRY(receive_frame(client, assembler, kMaxFrameBodySize));
    request = encode_frame(frame);
    if (frame.type == FrameType::kHello) hello = request;
    if (frame.type != FrameType::kBatch) continue;
    std::this_thread::sleep_for(delay_.load());
    TRY(decode_batch(frame, std::numeric_limits<uint64_t>::max(), batch));
    if (const std::optional<Fault> fault = take_fault(batch)) {
      return inject_fault(*fault, batch, client, {std::move(server), hello, request});
    }
  }
}

std::optional<Fault> FaultProxy::take_fault(std::span<const PoolOperation> batch) {
  const std::scoped_lock lock(mutex_);
  if (!fault_ || std::ranges::none_of(batch, is_modifying) ||
      (fault_->needs_separator && std::ranges::none_of(batch, is_separator)) ||
      encode_operations(batch).size() < fault_->min_size || fault_->batch_index-- > 0) {
    return std::nullopt;
  }
  const size_t cut_count = fault_->kind == FaultKind::kLoseReply       ? 2
                           : fault_->kind == FaultKind::kExecutePrefix ? 2 * batch.size() + 1
                                                                       : 2 * batch.size();
  std::optional<Fault> fault = std::exchange(fault_, std::nullopt);
  if (fault->cut_index < cut_count) return fault;
  fault_status_ = FaultStatus::kCutIndexOutOfRange;
  return std::nullopt;
}

Result<void> FaultProxy::inject_fault(const Fault& fault, std::span<const PoolOperation> batch,
                                      int client, DelayedBatch connection) {
  ClientSocket& server = connection.server;
  ByteBuffer partial_reply;
  if (fault.kind == FaultKind::kExecutePrefix) {
    TRY(server.exchange_frames(encode_operations(get_prefix(batch, fault.cut_index)),
                               kMaxFrameBodySize, {}));
  } else if (fault.kind == FaultKind::kLoseReply) {
    partial_reply =
        encode_frame(TRY(server.exchange_frames(connection.request, kMaxFrameBodySize, {})));
    partial_reply.resize(partial_reply.size() * fault.cut_index / 2);
  } else {
    // An operation of one byte has no inside, so a cut point there can equal the end of the frame.
    connection.sent_size =
        std::min(get_cut_offset(batch, fault.cut_index), connection.request.size() - 1);
    TRY(send_all(server.get_descriptor(),
                 std::span(connection.request).first(connection.sent_size)));
    if (fault.kind == FaultKind::kCutRequest) shutdown(server.get_descriptor(), SHUT_RDWR);
  }
  if (fault.on_injection) fault.on_injection();
  {
    const std::scoped_lock lock(mutex_);
    if (fault.kind == FaultKind::kDelayRequest) delayed_batch_ = std::move(connection);
    fault_status_ = FaultStatus::kInjected;
  }
  TRY(send_all(client, partial_reply));
  if (fault.is_silent) std::ignore = wait_for_close(client);
  return {};
}

}  // namespace poolfs::test
