#include "pool/remote/client_socket.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>

#include "common/net/socket_address.h"
#include "common/os/standard_streams.h"

namespace poolfs {
namespace {

using std::chrono::milliseconds;

// The kernel repeats a lost SYN at doubling intervals. Fresh attempts notice the end of a partition
// sooner.
constexpr milliseconds kMaxConnectTimeout{2000};

// Ends every wait on `socket` when a stop is requested.
auto make_interrupter(const std::stop_token& stop_token, int socket) {
  return std::stop_callback(stop_token, [socket] { shutdown(socket, SHUT_RDWR); });
}

Result<void> configure_socket(int socket, milliseconds timeout) {
  const timeval interval{.tv_sec = timeout.count() / 1000,
                         .tv_usec = timeout.count() % 1000 * 1000};
  TRY(set_socket_option(socket, SOL_SOCKET, SO_RCVTIMEO, interval));
  TRY(set_socket_option(socket, SOL_SOCKET, SO_SNDTIMEO, interval));
  // Closing discards unsent bytes, which could only be refused or do harm.
  TRY(set_socket_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0}));
  TRY(set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1));
  if (fcntl(socket, F_SETFL, 0) != 0) return make_system_error("cannot make the socket blocking");
  return {};
}

// Returns false after `timeout`. A signal does not restart that.
bool wait_for_events(int socket, int16_t events, milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  pollfd request{.fd = socket, .events = events, .revents = 0};
  while (poll(&request, 1, static_cast<int>(timeout.count())) < 0 && errno == EINTR) {
    timeout = std::max(std::chrono::ceil<milliseconds>(deadline - std::chrono::steady_clock::now()),
                       milliseconds(0));
  }
  return request.revents != 0;
}

Result<void> wait_for_connection(int socket, milliseconds timeout,
                                 const std::stop_token& stop_token) {
  const auto interrupter = make_interrupter(stop_token, socket);
  int error = ETIMEDOUT;
  socklen_t error_size = sizeof(error);
  if (wait_for_events(socket, POLLOUT, timeout)) {
    getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &error_size);
  }
  if (error != 0) return make_error(error);
  return {};
}

Result<FileDescriptor> connect_socket(const SocketAddress& address, milliseconds timeout,
                                      const std::stop_token& stop_token) {
  FileDescriptor descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!descriptor.is_valid()) return make_error(errno);
  if (connect(descriptor.get(), address.get_pointer(), address.size) != 0 && errno != EINPROGRESS) {
    return make_error(errno);
  }
  TRY(wait_for_connection(descriptor.get(), std::min(timeout, kMaxConnectTimeout), stop_token));
  TRY(configure_socket(descriptor.get(), timeout));
  // If nobody listens on a local port, the kernel can choose it as the source port too. The socket
  // is then connected to itself, and keeps the server from binding.
  SocketAddress local_address;
  getsockname(descriptor.get(), local_address.get_pointer(), &local_address.size);
  if (local_address.format_text() == address.format_text()) return make_error(ECONNREFUSED);
  return descriptor;
}

// Succeeds if the transfer that just failed should be repeated. A timeout is ignored while a slow
// link still carries the request: its segments are then in flight, and none has timed out.
Result<void> check_transfer_error(int socket, int16_t events) {
  if (errno == EINTR) {
    // Each repeated call has the whole timeout again, so periodic signals would disable it.
    timeval interval{};
    socklen_t interval_size = sizeof(interval);
    getsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &interval, &interval_size);
    const milliseconds timeout(interval.tv_sec * 1000 + interval.tv_usec / 1000);
    if (timeout.count() == 0 || wait_for_events(socket, events, timeout)) return {};
  } else if (errno != EAGAIN) {
    return make_error(errno);
  }
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &info_size);
  if (info.tcpi_unacked != 0 && info.tcpi_retransmits == 0) return {};
  return make_error(ETIMEDOUT, "the server did not respond within the timeout");
}

iovec make_iovec(std::span<const std::byte> bytes) {
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};
}

msghdr make_message(std::span<iovec> buffers) {
  msghdr message{};
  message.msg_iov = buffers.data();
  message.msg_iovlen = buffers.size();
  return message;
}

// Removes up to `size` bytes from the front of `buffers`. Returns the rest of `size`.
size_t consume_buffers(std::span<iovec>& buffers, size_t size) {
  for (; !buffers.empty(); buffers = buffers.subspan(1)) {
    iovec& first = buffers.front();
    if (first.iov_len > size) {
      first = {static_cast<std::byte*>(first.iov_base) + size, first.iov_len - size};
      return 0;
    }
    size -= first.iov_len;
  }
  return size;
}

Result<void> send_all_buffers(int socket, std::span<iovec> buffers) {
  consume_buffers(buffers, 0);
  while (!buffers.empty()) {
    const msghdr message = make_message(buffers);
    const ssize_t size = sendmsg(socket, &message, MSG_NOSIGNAL);
    if (size < 0) {
      TRY(check_transfer_error(socket, POLLOUT));
    } else {
      consume_buffers(buffers, static_cast<size_t>(size));
    }
  }
  return {};
}

Result<Frame> receive_bulk_and_frame(int socket, FrameAssembler& assembler, size_t max_body_size,
                                     std::vector<iovec>& bulk_buffers) {
  assembler.discard_frame();
  bulk_buffers.emplace_back();  // For the frame, so that one system call can receive everything.
  std::span<iovec> unfilled = std::span(bulk_buffers).first(bulk_buffers.size() - 1);
  while (true) {
    bulk_buffers.back() = make_iovec(assembler.get_free_space());
    msghdr message = make_message({unfilled.data(), unfilled.size() + 1});
    const ssize_t size = recvmsg(socket, &message, 0);
    if (size == 0) return make_error(ECONNRESET, "the peer closed the connection");
    if (size < 0) {
      TRY(check_transfer_error(socket, POLLIN));
      continue;
    }
    const size_t frame_byte_count = consume_buffers(unfilled, static_cast<size_t>(size));
    const auto frame = TRY(assembler.add_received_bytes(frame_byte_count, max_body_size));
    if (frame) return *frame;
  }
}

}  // namespace

Result<ClientSocket> ClientSocket::connect_to(std::string_view address, milliseconds timeout,
                                              const std::stop_token& stop_token) {
  TRY(reserve_standard_streams());
  Error error;
  for (const SocketAddress& candidate : TRY(resolve_address(address))) {
    auto descriptor = connect_socket(candidate, timeout, stop_token);
    if (descriptor) return ClientSocket(std::move(*descriptor), candidate, timeout);
    error = descriptor.error();
  }
  return make_error(error.code, "cannot connect to the memory server: {}", describe_error(error));
}

Result<ServerHello> ClientSocket::authenticate(const TokenKey& initial_key,
                                               const ConnectionIdentity& identity,
                                               const std::stop_token& stop_token,
                                               const HistoryPoint& latest_point) {
  // A server that exits while it accepts can drop the connection without a reset. A client that
  // only listens would wait for the whole timeout, so it probes until the challenge arrives.
  TRY(set_socket_option(socket_.get(), IPPROTO_TCP, TCP_KEEPIDLE, 1));
  TRY(set_socket_option(socket_.get(), SOL_SOCKET, SO_KEEPALIVE, 1));
  const auto challenge =
      exchange_frames({}, kMaxHandshakeBodySize, stop_token).and_then(decode_challenge);
  TRY(set_socket_option(socket_.get(), SOL_SOCKET, SO_KEEPALIVE, 0));
  if (!challenge && challenge.error().code == EPROTO) {
    return make_error(EPROTO, "the peer is not a poolfs memory server: {}",
                      challenge.error().message);
  }
  const TokenKey key = initial_key.get_current_key();
  const ClientHello client_hello = make_client_hello(key, TRY(challenge), identity, latest_point);
  level_ = static_cast<uint32_t>(client_hello.version - kLowestProtocolVersion);
  ByteBuffer request;
  encode_message(FrameType::kClientHello, client_hello, request);
  const Frame reply = TRY(exchange_frames(request, kMaxHandshakeBodySize, stop_token));
  const auto fallback_key = is_token_refusal(reply) ? key.load_fallback_key() : std::nullopt;
  if (!fallback_key) return verify_server_hello(key, client_hello, reply);
  // The server closes the connection after a refusal.
  socket_ = TRY(connect_socket(address_, timeout_, stop_token));
  assembler_ = {};
  return authenticate(*fallback_key, identity, stop_token, latest_point);
}

Result<Frame> ClientSocket::exchange_frames(std::span<const std::byte> request,
                                            size_t max_body_size,
                                            const std::stop_token& stop_token) {
  iovec buffer = make_iovec(request);
  TRY(send_buffers({&buffer, 1}, stop_token));
  std::vector<iovec> bulk_buffers;
  return receive_reply(bulk_buffers, max_body_size, stop_token);
}

Result<void> ClientSocket::send_buffers(std::span<iovec> buffers,
                                        const std::stop_token& stop_token) {
  const auto interrupter = make_interrupter(stop_token, socket_.get());
  return send_all_buffers(socket_.get(), buffers);
}

Result<Frame> ClientSocket::receive_reply(std::vector<iovec>& bulk_buffers, size_t max_body_size,
                                          const std::stop_token& stop_token) {
  const auto interrupter = make_interrupter(stop_token, socket_.get());
  const Frame frame =
      TRY(receive_bulk_and_frame(socket_.get(), assembler_, max_body_size, bulk_buffers));
  TRY(check_trailing_size(frame));
  return frame;
}

Result<void> ClientSocket::receive_bytes(ByteBuffer& bytes, const std::stop_token& stop_token) {
  const auto interrupter = make_interrupter(stop_token, socket_.get());
  for (std::array<std::byte, 1024> buffer{};;) {
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size == 0) return make_error(ECONNRESET, "the peer closed the connection");
    if (size > 0) {
      append_to_buffer(bytes, std::span(buffer).first(static_cast<size_t>(size)));
      return {};
    }
    TRY(check_transfer_error(socket_.get(), POLLIN));
  }
}

Result<std::string> ClientSocket::get_peer_address() const {
  SocketAddress peer;
  if (getpeername(socket_.get(), peer.get_pointer(), &peer.size) != 0)
    return make_error(ECONNRESET);
  return peer.format_text();
}

Result<void> send_all(int socket, std::span<const std::byte> bytes) {
  iovec buffer = make_iovec(bytes);
  return send_all_buffers(socket, {&buffer, 1});
}

Result<Frame> receive_frame(int socket, FrameAssembler& assembler, size_t max_body_size) {
  std::vector<iovec> bulk_buffers;
  return receive_bulk_and_frame(socket, assembler, max_body_size, bulk_buffers);
}

}  // namespace poolfs
