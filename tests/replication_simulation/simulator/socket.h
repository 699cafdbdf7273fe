// One end of a simulated TCP connection. Bytes arrive in order, and are split at random.
#pragma once

#include "pool/protocol/wire_format.h"
#include "replication_simulation/simulator/network.h"
#include "server/session/byte_stream.h"

namespace poolfs::replication_simulation {

class Socket final : public ByteStream, public std::enable_shared_from_this<Socket> {
 public:
  Socket(Network& network, const Node& node, const Node& peer_node)
      : network_(network), node_(node), peer_node_(peer_node) {}
  ~Socket() override { close_socket(); }

  // Returns the other end.
  std::shared_ptr<Socket> create_peer();
  // `handler` runs while bytes are unread, and when the peer has closed. It may destroy the socket.
  void set_handler(Callback handler) { handler_ = std::move(handler); }
  void schedule_handler();
  // May discard the last bytes that were sent.
  void close_socket();

  Result<size_t> receive_bytes(std::span<std::byte> output) override;
  Result<size_t> send_bytes(std::span<const std::byte> bytes, bool has_more) override;
  void send_all(std::span<const std::byte> bytes);
  // The frame is valid until the next call. Fails once the peer has closed and no frame remains.
  Result<std::optional<Frame>> receive_frame();

 private:
  void reset_connection();
  Callback make_delivery();
  void schedule_delivery();
  void deliver_bytes();
  void run_handler();

  Network& network_;
  const Node& node_;
  const Node& peer_node_;
  std::weak_ptr<Socket> peer_;
  Callback handler_;
  bool is_closed_ = false;
  bool is_reset_ = false;
  // These describe what the peer has sent.
  ByteBuffer in_flight_bytes_;
  ByteBuffer unread_bytes_;
  ByteBuffer frame_bytes_;
  bool has_partial_frame_ = false;  // The handler waits for the rest of it.
  bool is_delivery_scheduled_ = false;
  bool has_peer_closed_ = false;
  bool has_end_arrived_ = false;
};

// `bytes` is one complete frame.
Frame parse_frame(std::span<const std::byte> bytes);

}  // namespace poolfs::replication_simulation
