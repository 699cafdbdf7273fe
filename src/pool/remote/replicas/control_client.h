// Connections that carry no batches. A server admits them in every role.
#pragma once

#include <set>

#include "pool/protocol/replica_protocol.h"
#include "pool/remote/client_socket.h"

namespace poolfs {

inline constexpr std::chrono::seconds kControlTimeout{2};

Result<ClientSocket> open_control_socket(std::string_view address, const TokenKey& key,
                                         uint64_t connection_id, const std::stop_token& stop_token,
                                         std::chrono::milliseconds timeout = kControlTimeout);

// Connects at its first request, and after each failure.
class ControlClient {
 public:
  ControlClient(std::string address, const TokenKey& key,
                std::chrono::milliseconds timeout = kControlTimeout)
      : address_(std::move(address)), key_(key), timeout_(timeout) {}

  // The reply is valid until the next call.
  Result<Frame> exchange_frames(std::span<const std::byte> request,
                                const std::stop_token& stop_token = {});
  // For the further replies to a `request` of several frames.
  Result<Frame> receive_next_reply(const std::stop_token& stop_token = {});
  Result<ReplicaStatus> fetch_status(const StatusRequest& request = {},
                                     const std::stop_token& stop_token = {});
  // Also discards the announced addresses. The next request resolves the address again.
  void close_socket() {
    socket_.reset();
    announced_addresses_.clear();
  }
  // Of the latest connection.
  const std::string& get_numeric_address() const { return numeric_address_; }
  // Of the open connection, or 0.
  uint32_t get_level() const { return socket_ ? socket_->get_level() : 0; }
  // Of the latest request that was sent, until its reply or its failure. Excludes the handshake.
  std::chrono::steady_clock::duration get_latest_wait_time() const { return wait_time_; }
  // Also has the addresses that arrived before a failure of the connection.
  std::set<std::string> take_announced_addresses() {
    return std::exchange(announced_addresses_, {});
  }

 private:
  Result<Frame> receive_reply(ClientSocket& socket, const std::stop_token& stop_token);

  std::string address_;
  TokenKey key_;
  std::chrono::milliseconds timeout_;
  std::optional<ClientSocket> socket_;
  std::string numeric_address_;
  std::chrono::steady_clock::duration wait_time_{};
  ByteBuffer input_;
  size_t consumed_size_ = 0;  // Of `input_`.
  std::set<std::string> announced_addresses_;
};

}  // namespace poolfs
