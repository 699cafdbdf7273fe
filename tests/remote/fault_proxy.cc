#include "remote/fault_proxy.h"

#include <algorithm>
#include <atomic>
#include <limits>

#include "common/net/socket_address.h"
#include "common/thread/interruptible_sleep.h"
#include "pool/protocol/batch_codec.h"
#include "remote/raw_socket.h"
#include "remote/request_bytes.h"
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

// Receives the bulk data that follows `frame` into `bulk_data`, and decodes the operations.
Result<void> receive_batch(int client, const Frame& frame, std::vector<PoolOperation>& batch,
                           ByteBuffer& bulk_data) {
  TRY(decode_batch(frame, std::numeric_limits<uint64_t>::max(), batch));
  bulk_data.assign(frame.trailing_bytes.begin(), frame.trailing_bytes.end());
  bulk_data.resize(get_bulk_size(batch, Kind::kWrite));
  for (auto space = std::span(bulk_data).subspan(frame.trailing_bytes.size()); !space.empty();) {
    const ssize_t size = TEMP_FAILURE_RETRY(recv(client, space.data(), space.size(), 0));
    if (size <= 0) return make_error(ECONNRESET);
    space = space.subspan(size);
  }
  attach_bulk_inputs(batch, bulk_data);
  return {};
}

// Sends `request`, and returns all bytes of the reply.
Result<ByteBuffer> exchange_bytes(ClientSocket& server, std::span<std::byte> request,
                                  size_t bulk_read_size, const std::stop_token& stop_token = {}) {
  std::vector<iovec> buffers{{request.data(), request.size()}};
  TRY(server.send_buffers(buffers, stop_token));
  ByteBuffer reply(bulk_read_size);
  buffers = {{reply.data(), reply.size()}};
  const Frame frame = TRY(server.receive_reply(buffers, kMaxFrameBodySize, stop_token));
  append_to_buffer(reply, encode_frame(frame));
  return reply;
}

bool is_modifying(const PoolOperation& operation) {
  return operation.kind == Kind::kWrite || operation.kind == Kind::kStore ||
         operation.kind == Kind::kCas;
}

// Even cut points are boundaries, and odd ones lie inside an operation.
size_t get_cut_offset(std::span<const PoolOperation> batch, size_t cut_index) {
  const auto before = batch.first(cut_index / 2);
  const auto after = batch.first((cut_index + 1) / 2);
  // From the first bulk write on, the server has the whole frame, and executes a prefix.
  const size_t bulk_size =
      (get_bulk_size(before, Kind::kWrite) + get_bulk_size(after, Kind::kWrite)) / 2;
  if (bulk_size > 0) return encode_operations(batch).size() + bulk_size;
  return (encode_operations(before).size() + encode_operations(after).size()) / 2;
}

std::vector<PoolOperation> get_prefix(std::span<const PoolOperation> batch, size_t cut_index) {
  std::vector<PoolOperation> prefix(batch.begin(), batch.begin() + cut_index / 2);
  if (cut_index % 2 == 1 && batch[cut_index / 2].kind == Kind::kWrite) {
    prefix.emplace_back(batch[cut_index / 2]).length /= 2;
  }
  return prefix;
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
  return exchange_bytes(delayed.server, std::span(delayed.request).subspan(delayed.sent_size),
                        delayed.bulk_read_size)
      .has_value();
}

bool FaultProxy::replay_on_new_connection() {
  const std::scoped_lock lock(mutex_);
  ClientSocket server = connect_raw_socket(server_address_);
  REQUIRE(server.exchange_frames({}, kMaxHandshakeBodySize, {}));
  REQUIRE(server.exchange_frames(delayed_batch_.value().client_hello, kMaxHandshakeBodySize, {}));
  return exchange_bytes(server, delayed_batch_->request, delayed_batch_->bulk_read_size)
      .has_value();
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
    ++connection_count_;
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
  ByteBuffer client_hello;
  ByteBuffer request;
  ByteBuffer bulk_data;
  std::vector<PoolOperation> batch;
  while (true) {
    TRY(wait_for_link(stop_token));
    const ByteBuffer reply =
        TRY(exchange_bytes(server, request, get_bulk_size(batch, Kind::kRead), stop_token));
    TRY(wait_for_link(stop_token));
    TRY(send_all(client, reply));
    const Frame frame = TRY(receive_frame(client, assembler, kMaxFrameBodySize));
    request = encode_frame(frame);
    if (frame.type == FrameType::kClientHello) client_hello = request;
    if (frame.type != FrameType::kBatch) continue;
    std::this_thread::sleep_for(delay_.load());
    TRY(receive_batch(client, frame, batch, bulk_data));
    append_to_buffer(request, bulk_data);
    if (const std::optional<Fault> fault = take_fault(batch)) {
      return inject_fault(
          *fault, batch, client,
          {std::move(server), client_hello, request, get_bulk_size(batch, Kind::kRead)});
    }
  }
}

Result<void> FaultProxy::wait_for_link(const std::stop_token& stop_token) const {
  while (link_state_ == LinkState::kSilent) {
    if (!sleep_unless_stopped(std::chrono::milliseconds(2), stop_token)) return make_error(EINTR);
  }
  if (link_state_ == LinkState::kResetting) return make_error(ECONNRESET);
  return {};
}

std::optional<Fault> FaultProxy::take_fault(std::span<const PoolOperation> batch) {
  const std::scoped_lock lock(mutex_);
  const auto is_counted = [this](const PoolOperation& operation) {
    return fault_->needs_dependent_read ? operation.is_dependent() : is_modifying(operation);
  };
  if (!fault_ || std::ranges::none_of(batch, is_counted) ||
      (fault_->needs_separator && std::ranges::none_of(batch, is_separator)) ||
      encode_request(batch).size() < fault_->min_size || fault_->batch_index-- > 0) {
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
    const std::vector<PoolOperation> prefix = get_prefix(batch, fault.cut_index);
    ByteBuffer request = encode_request(prefix);
    TRY(exchange_bytes(server, request, get_bulk_size(prefix, Kind::kRead)));
  } else if (fault.kind == FaultKind::kLoseReply) {
    partial_reply = TRY(exchange_bytes(server, connection.request, connection.bulk_read_size));
    partial_reply.resize(partial_reply.size() * fault.cut_index / 2);
  } else {
    // An operation of one byte has no inside, so a cut point there can equal the end of the frame.
    connection.sent_size =
        std::min(get_cut_offset(batch, fault.cut_index), connection.request.size() - 1);
    TRY(send_all(server.get_descriptor(),
                 std::span(connection.request).first(connection.sent_size)));
    if (fault.kind == FaultKind::kCutRequest) shutdown(server.get_descriptor(), SHUT_RDWR);
  }
  broken_batch_count_ = 1 + std::ranges::count_if(batch, is_separator);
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
