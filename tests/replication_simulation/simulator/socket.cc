#include "replication_simulation/simulator/socket.h"

namespace poolfs::replication_simulation {

Frame parse_frame(std::span<const std::byte> bytes) { return take_frame(bytes).value().value(); }

void Socket::close_socket() {
  is_closed_ = true;
  const std::shared_ptr<Socket> peer = std::exchange(peer_, {}).lock();
  if (!peer) return;
  if (Random& random = network_.get_random(); random.is_one_in(2)) {
    peer->in_flight_bytes_.resize(random.generate_below(peer->in_flight_bytes_.size()));
  }
  peer->has_peer_closed_ = true;
  peer->schedule_delivery();
}

std::shared_ptr<Socket> Socket::create_peer() {
  auto peer = std::make_shared<Socket>(network_, peer_node_, node_);
  peer->peer_ = weak_from_this();
  peer_ = peer;
  return peer;
}

Result<size_t> Socket::receive_bytes(std::span<std::byte> output) {
  if (unread_bytes_.empty() && has_end_arrived_) return make_error(ECONNRESET);
  const size_t size = std::min(output.size(), unread_bytes_.size());
  std::copy_n(unread_bytes_.begin(), size, output.begin());
  unread_bytes_.erase(unread_bytes_.begin(), unread_bytes_.begin() + size);
  return size;
}

Result<std::optional<Frame>> Socket::receive_frame() {
  std::span<const std::byte> remainder = unread_bytes_;
  if (!TRY(take_frame(remainder))) {
    if (has_end_arrived_) return make_error(ECONNRESET);
    has_partial_frame_ = true;
    return std::nullopt;
  }
  frame_bytes_.resize(unread_bytes_.size() - remainder.size());
  TRY(receive_bytes(frame_bytes_));
  return parse_frame(frame_bytes_);
}

Result<size_t> Socket::send_bytes(std::span<const std::byte> bytes, bool /*has_more*/) {
  send_all(bytes);
  return bytes.size();
}

void Socket::send_all(std::span<const std::byte> bytes) {
  if (node_.is_reset_by(peer_node_)) return reset_connection();
  if (const std::shared_ptr<Socket> peer = peer_.lock()) {
    append_to_buffer(peer->in_flight_bytes_, bytes);
    peer->schedule_delivery();
  }
}

// The peer learns of it when the fault has ended.
void Socket::reset_connection() {
  close_socket();
  is_closed_ = false;
  in_flight_bytes_.clear();
  has_peer_closed_ = has_end_arrived_ = is_reset_ = true;
  schedule_handler();
}

Callback Socket::make_delivery() {
  return [weak_socket = weak_from_this()] {
    if (const auto socket = weak_socket.lock()) socket->deliver_bytes();
  };
}

void Socket::schedule_delivery() {
  if (std::exchange(is_delivery_scheduled_, true)) return;
  network_.send_reliably(peer_node_, node_, make_delivery());
}

void Socket::deliver_bytes() {
  if (is_reset_) return;
  if (peer_node_.is_cut_from(node_, in_flight_bytes_.size()))
    return network_.block_message(peer_node_, node_, make_delivery());
  is_delivery_scheduled_ = false;
  Random& random = network_.get_random();
  size_t size = in_flight_bytes_.size();
  if (random.is_one_in(4)) size = random.generate_below(size);
  append_to_buffer(unread_bytes_, std::span(in_flight_bytes_).first(size));
  in_flight_bytes_.erase(in_flight_bytes_.begin(), in_flight_bytes_.begin() + size);
  if (!in_flight_bytes_.empty()) schedule_delivery();
  has_end_arrived_ = has_peer_closed_ && in_flight_bytes_.empty();
  run_handler();
}

void Socket::schedule_handler() {
  network_.start_timer(node_, weak_from_this(), 1us + network_.choose_duration(500us),
                       [this] { shared_from_this()->run_handler(); });
}

void Socket::run_handler() {
  if (!handler_ || is_closed_) return;
  has_partial_frame_ = false;
  handler_();
  if (has_end_arrived_ || (!unread_bytes_.empty() && !has_partial_frame_)) schedule_handler();
}

}  // namespace poolfs::replication_simulation
