#include "pool/remote/replicas/control_client.h"

namespace poolfs {

Result<ClientSocket> open_control_socket(std::string_view address, const TokenKey& key,
                                         uint64_t connection_id, const std::stop_token& stop_token,
                                         std::chrono::milliseconds timeout) {
  ClientSocket socket = TRY(ClientSocket::connect_to(address, timeout, stop_token));
  TRY(socket.authenticate(
      key, {.connection_id = connection_id, .purpose = ConnectionPurpose::kControl}, stop_token));
  return socket;
}

Result<Frame> ControlClient::exchange_frames(std::span<const std::byte> request,
                                             const std::stop_token& stop_token) {
  if (!socket_) {
    ClientSocket socket =
        TRY(open_control_socket(address_, key_, generate_random_id(), stop_token, timeout_));
    numeric_address_ = TRY(socket.get_peer_address());
    socket_ = std::move(socket);
    consumed_size_ = input_.size();
  }
  const auto send_time = std::chrono::steady_clock::now();
  iovec buffer{const_cast<std::byte*>(request.data()), request.size()};
  // After a failure, the reception fails too, but first reads what arrived during a pause.
  std::ignore = socket_->send_buffers({&buffer, 1}, stop_token);
  Result<Frame> reply = receive_next_reply(stop_token);
  wait_time_ = std::chrono::steady_clock::now() - send_time;
  return reply;
}

Result<Frame> ControlClient::receive_next_reply(const std::stop_token& stop_token) {
  if (!socket_) return make_error(ENOTCONN);
  Result<Frame> reply = receive_reply(*socket_, stop_token);
  if (!reply) socket_.reset();
  return reply;
}

Result<Frame> ControlClient::receive_reply(ClientSocket& socket,
                                           const std::stop_token& stop_token) {
  while (true) {
    input_.erase(input_.begin(), input_.begin() + std::exchange(consumed_size_, 0));
    std::span<const std::byte> bytes = input_;
    const std::optional<Frame> frame = TRY(take_frame(bytes));
    consumed_size_ = input_.size() - bytes.size();
    if (!frame) {
      TRY(socket.receive_bytes(input_, stop_token));
    } else if (frame->type == FrameType::kAnnouncement) {
      announced_addresses_.emplace(reinterpret_cast<const char*>(frame->body.data()),
                                   frame->body.size());
    } else {
      return *frame;
    }
  }
}

Result<ReplicaStatus> ControlClient::fetch_status(const StatusRequest& request,
                                                  const std::stop_token& stop_token) {
  return exchange_frames(make_frame(FrameType::kStatusRequest, request), stop_token)
      .and_then(decode_status);
}

}  // namespace poolfs
