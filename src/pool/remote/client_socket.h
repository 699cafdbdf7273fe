#pragma once

#include <sys/uio.h>

#include <chrono>
#include <stop_token>
#include <string_view>

#include "common/net/socket_address.h"
#include "common/os/file_descriptor.h"
#include "pool/protocol/handshake.h"
#include "pool/protocol/wire_format.h"

namespace poolfs {

// One blocking TCP connection to the memory server. It is unusable after any error.
class ClientSocket {
 public:
  // `timeout` limits each wait in which no byte moves in either direction, here and later.
  static Result<ClientSocket> connect_to(std::string_view address,
                                         std::chrono::milliseconds timeout,
                                         const std::stop_token& stop_token);

  // Registers `identity`. On success, the connection that it replaces can execute no more.
  // Trying TokenKey::load_fallback_key() replaces the descriptor.
  Result<ServerHello> authenticate(const TokenKey& initial_key, const ConnectionIdentity& identity,
                                   const std::stop_token& stop_token,
                                   const HistoryPoint& latest_point = {});

  // Sends `request`, which may be empty, and returns the next frame. It is valid until the next
  // call or release_frame().
  Result<Frame> exchange_frames(std::span<const std::byte> request, size_t max_body_size,
                                const std::stop_token& stop_token);
  // The two halves of an exchange with bulk data. Both consume their list of buffers.
  Result<void> send_buffers(std::span<iovec> buffers, const std::stop_token& stop_token);
  Result<Frame> receive_reply(std::vector<iovec>& bulk_buffers, size_t max_body_size,
                              const std::stop_token& stop_token);
  // For a peer that may send several frames at once. Appends at least one byte to `bytes`.
  Result<void> receive_bytes(ByteBuffer& bytes, const std::stop_token& stop_token);
  void release_frame() { assembler_.discard_frame(); }

  // The numeric HOST:PORT.
  Result<std::string> get_peer_address() const;
  int get_descriptor() const { return socket_.get(); }
  // After authenticate(): the highest level that both ends support.
  uint32_t get_level() const { return level_; }

 private:
  ClientSocket(FileDescriptor socket, const SocketAddress& address,
               std::chrono::milliseconds timeout)
      : socket_(std::move(socket)), address_(address), timeout_(timeout) {}

  FileDescriptor socket_;
  SocketAddress address_;
  std::chrono::milliseconds timeout_;
  FrameAssembler assembler_;
  uint32_t level_ = 0;
};

// Transfers on a blocking socket. receive_frame() discards the assembler's previous frame.
Result<void> send_all(int socket, std::span<const std::byte> bytes);
Result<Frame> receive_frame(int socket, FrameAssembler& assembler, size_t max_body_size);

}  // namespace poolfs
