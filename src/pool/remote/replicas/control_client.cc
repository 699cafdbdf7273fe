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
  }
  Result<Frame> reply = socket_->exchange_frames(request, kMaxControlBodySize, stop_token);
  if (!reply) socket_.reset();
  return reply;
}

Result<ReplicaStatus> ControlClient::fetch_status(const StatusRequest& request,
                                                  const std::stop_token& stop_token) {
  return exchange_frames(make_frame(FrameType::kStatusRequest, request), stop_token)
      .and_then(decode_status);
}

}  // namespace poolfs
