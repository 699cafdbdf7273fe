#include "server/peer_links.h"

#include <sys/socket.h>

#include "server/session/stream_buffer.h"

namespace poolfs {
namespace {

constexpr size_t kMaxQueuedRequestCount = 8;
// The Replica has shorter timeouts of its own.
constexpr std::chrono::hours kLogSocketTimeout{1};

}  // namespace

void PeerLink::close_link() {
  stop_source_.request_stop();
  work_added_.notify_all();
}

RequestLink::RequestLink(std::mutex& mutex, const std::string& address, const TokenKey& key,
                         ReplyHandler handle_reply)
    : PeerLink(mutex),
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
    lock.unlock();
    const Result<Frame> reply = client_.exchange_frames(request, stop_source_.get_token());
    lock.lock();
    if (!is_closed()) handle_reply_(reply);
  }
  is_finished_ = true;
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
  const bool was_empty = unsent_bytes_.empty();
  unsent_bytes_.insert(unsent_bytes_.end(), bytes.begin(), bytes.end());
  return was_empty;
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
  ByteBuffer bytes;
  bool has_produced = false;
  do {
    bytes.clear();
    if (std::exchange(has_produced, false)) callbacks_.prepare_bytes();
    std::unique_lock lock(mutex_);
    work_added_.wait(lock, [&] {
      has_produced = !is_closed() && callbacks_.produce_bytes();
      return is_closed() || has_produced || !unsent_bytes_.empty();
    });
    bytes.swap(unsent_bytes_);
  } while (!is_closed() && send_all(socket, bytes));
  shutdown(socket, SHUT_RDWR);
  return {};
}

Result<void> LogLink::receive_frames(int socket) {
  for (StreamBuffer buffer;;) {
    const std::span<std::byte> space = buffer.get_free_space();
    const ssize_t size = TEMP_FAILURE_RETRY(recv(socket, space.data(), space.size(), 0));
    if (size <= 0) return make_error(ECONNRESET);
    std::span<const std::byte>& bytes = buffer.add_received_bytes(static_cast<size_t>(size));
    const std::scoped_lock lock(mutex_);
    if (is_closed()) return {};
    while (const std::optional<Frame> frame = TRY(take_frame(bytes))) {
      TRY(callbacks_.handle_frame(*frame));
    }
    if (callbacks_.may_produce_bytes()) work_added_.notify_one();
  }
}

}  // namespace poolfs
