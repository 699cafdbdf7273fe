#include "server/peer_links.h"

#include <sys/socket.h>

#include "common/net/socket_address.h"
#include "server/session/stream_buffer.h"

namespace poolfs {
namespace {

constexpr size_t kMaxQueuedRequestCount = 8;
constexpr std::chrono::seconds kMinResolutionInterval{2};
// The Replica has shorter timeouts of its own.
constexpr std::chrono::hours kLogSocketTimeout{1};
// From this size on, the bytes of a log fill their packets, and are worth a wake-up.
constexpr size_t kMinBulkLogSize = size_t{64} << 10;

}  // namespace

void PeerLink::close_link() {
  stop_source_.request_stop();
  work_added_.notify_all();
}

RequestLink::RequestLink(std::mutex& mutex, const std::string& address, const TokenKey& key,
                         ReplyHandler handle_reply)
    : PeerLink(mutex),
      address_(address),
      client_(address, key),
      handle_reply_(std::move(handle_reply)),
      thread_([this] { send_requests(); }) {}

void RequestLink::add_request(ByteBuffer request) {
  if (std::ranges::find(requests_, request) != requests_.end()) return;
  if (requests_.size() == kMaxQueuedRequestCount) requests_.pop_front();
  requests_.push_back(std::move(request));
  work_added_.notify_one();
}

void RequestLink::send_requests() {
  pthread_setname_np(pthread_self(), "peer-requests");
  std::unique_lock lock(mutex_);
  while (true) {
    work_added_.wait(lock, [this] { return is_closed() || !requests_.empty(); });
    if (is_closed()) break;
    const ByteBuffer request = std::move(requests_.front());
    requests_.pop_front();
    const bool needs_resolution = std::exchange(needs_resolution_, false);
    lock.unlock();
    if (needs_resolution) close_outdated_socket();
    const Result<Frame> reply = client_.exchange_frames(request, stop_source_.get_token());
    lock.lock();
    level_ = reply ? client_.get_level() : 0;
    if (!is_closed()) handle_reply_(reply);
  }
  is_finished_ = true;
}

void RequestLink::close_outdated_socket() {
  if (std::chrono::steady_clock::now() - resolution_time_ < kMinResolutionInterval) return;
  const auto addresses = resolve_address(address_);
  resolution_time_ = std::chrono::steady_clock::now();
  if (addresses && std::ranges::count(*addresses, client_.get_numeric_address(),
                                      &SocketAddress::format_text) == 0) {
    client_.close_socket();
  }
}

LogLink::LogLink(std::mutex& mutex, const std::string& address, const TokenKey& key,
                 Callbacks callbacks)
    : PeerLink(mutex), callbacks_(std::move(callbacks)), thread_([this, address, key] {
        pthread_setname_np(pthread_self(), "peer-log");
        std::ignore = send_log(address, key);
        const std::scoped_lock lock(mutex_);
        report_close();
        is_finished_ = true;
      }) {}

bool LogLink::append_bytes(std::span<const std::byte> bytes) {
  if (is_closed()) return false;
  const bool had_due_bytes = has_due_bytes();
  unsent_bytes_.insert(unsent_bytes_.end(), bytes.begin(), bytes.end());
  return !had_due_bytes && has_due_bytes();
}

bool LogLink::has_due_bytes() const {
  return !is_sending_ && !unsent_bytes_.empty() &&
         (!is_paced_ || !awaits_answer_ || unsent_bytes_.size() >= kMinBulkLogSize);
}

std::span<const std::byte> LogLink::begin_send() {
  outgoing_bytes_.clear();
  outgoing_bytes_.swap(unsent_bytes_);
  is_sending_ = true;
  awaits_answer_ |= !outgoing_bytes_.empty();
  return outgoing_bytes_;
}

void LogLink::flush_and_unlock(std::unique_lock<std::mutex>& lock) {
  bool needs_sender = false;
  if (has_due_bytes() && !is_closed() && socket_ >= 0 && unsent_bytes_.size() < kMinBulkLogSize) {
    const std::span<const std::byte> bytes = begin_send();
    lock.unlock();
    const ssize_t size = send(socket_, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    lock.lock();
    // The sender waits for space in the socket, or repeats the error and reports it.
    const auto remainder = bytes.subspan(std::max<ssize_t>(size, 0));
    unsent_bytes_.insert(unsent_bytes_.begin(), remainder.begin(), remainder.end());
    if (!remainder.empty()) awaits_answer_ = false;
    is_sending_ = false;
    needs_sender = is_closed() || callbacks_.may_produce_bytes();
  }
  needs_sender |= has_due_bytes();
  lock.unlock();
  if (needs_sender) wake_sender();
}

void LogLink::report_close() {
  if (is_closed()) return;
  close_link();
  callbacks_.handle_close();
}

Result<void> LogLink::send_log(const std::string& address, const TokenKey& key) {
  const std::stop_token stop_token = stop_source_.get_token();
  const ClientSocket connection =
      TRY(open_control_socket(address, key, generate_random_id(), stop_token, kLogSocketTimeout));
  const int socket = connection.get_descriptor();
  const std::stop_callback interrupter(stop_token, [socket] { shutdown(socket, SHUT_RDWR); });
  const std::jthread receiver([this, socket] {
    std::ignore = receive_frames(socket);
    const std::scoped_lock lock(mutex_);
    report_close();
  });
  std::unique_lock lock(mutex_);
  socket_ = socket;
  for (bool is_sent = true; is_sent;) {
    bool has_produced = false;
    work_added_.wait(lock, [&] {
      if (is_sending_) return false;
      has_produced = !is_closed() && callbacks_.produce_bytes();
      return is_closed() || has_produced || has_due_bytes();
    });
    if (is_closed()) break;
    const std::span<const std::byte> bytes = begin_send();
    lock.unlock();
    is_sent = send_all(socket, bytes).has_value();
    if (has_produced) callbacks_.prepare_bytes();
    lock.lock();
    is_sending_ = false;
  }
  socket_ = -1;
  lock.unlock();
  shutdown(socket, SHUT_RDWR);
  return {};
}

Result<void> LogLink::receive_frames(int socket) {
  for (StreamBuffer buffer;;) {
    const std::span<std::byte> space = buffer.get_free_space();
    const ssize_t size = TEMP_FAILURE_RETRY(recv(socket, space.data(), space.size(), 0));
    if (size <= 0) return make_error(ECONNRESET);
    std::span<const std::byte>& bytes = buffer.add_received_bytes(static_cast<size_t>(size));
    std::unique_lock lock(mutex_);
    if (is_closed()) return {};
    awaits_answer_ = false;
    while (const std::optional<Frame> frame = TRY(take_frame(bytes))) {
      TRY(callbacks_.handle_frame(*frame));
    }
    if (callbacks_.may_produce_bytes()) work_added_.notify_one();
    flush_and_unlock(lock);
  }
}

}  // namespace poolfs
