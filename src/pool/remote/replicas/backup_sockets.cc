#include "pool/remote/replicas/backup_sockets.h"

#include <poll.h>
#include <sys/socket.h>

#include "pool/remote/request_limiter.h"

namespace poolfs {
namespace {

// Below the servers' failover timeout, so that a silent backup delays no call any longer than that.
constexpr int kAnswerTimeoutMilliseconds = 300;
constexpr size_t kAnswerFrameSize = kFrameHeaderSize + sizeof(BackupAnswer);

}  // namespace

Result<BackupSocket> BackupSocket::open_socket(const std::string& address, const TokenKey& key,
                                               uint64_t log_id, const std::stop_token& stop_token) {
  const BackupRoute route{log_id, generate_random_id()};
  return BackupSocket(TRY(open_control_socket(address, key, route.subscriber_id, stop_token)),
                      route);
}

void BackupSocket::send_query() {
  has_query_ = true;
  // After a failure, no answer arrives either.
  std::ignore =
      send_all(socket_.get_descriptor(), make_frame(FrameType::kBackupQuery, route_.log_id));
}

Result<void> BackupSocket::confirm_result(FrameType result_type, int primary_socket) {
  const bool is_logged = result_type == FrameType::kLoggedResult;
  const size_t query_count = std::exchange(has_query_, false) ? 1 : 0;
  if (!is_logged && query_count == 0) return make_error(EPROTO);
  std::array<std::byte, 2 * kAnswerFrameSize> buffer{};
  const size_t expected_size = (query_count + (is_logged ? 1 : 0)) * kAnswerFrameSize;
  for (size_t size = 0; size < expected_size;) {
    const auto receive_bytes = [&] {
      return recv(socket_.get_descriptor(), &buffer[size], expected_size - size, MSG_DONTWAIT);
    };
    // The answer to a query has usually arrived before the result.
    ssize_t received_size = is_logged ? -1 : receive_bytes();
    if (received_size < 0) {
      std::array<pollfd, 2> requests{
          {{socket_.get_descriptor(), POLLIN, 0}, {primary_socket, POLLIN, 0}}};
      poll(requests.data(), requests.size(), kAnswerTimeoutMilliseconds);
      received_size = receive_bytes();
    }
    if (received_size <= 0) return make_error(ECONNRESET);
    size += static_cast<size_t>(received_size);
    std::span<const std::byte> bytes = std::span(buffer).first(size);
    while (const std::optional<Frame> frame = TRY(take_frame(bytes))) {
      const auto answer = TRY(decode_message<BackupAnswer>(FrameType::kBackupAnswer, *frame));
      if (answer == BackupAnswer::kObsolete) return make_error(ESTALE);
    }
  }
  return {};
}

std::optional<BackupSocket> BackupSocketPool::take_socket() {
  const std::scoped_lock lock(mutex_);
  if (sockets_.empty()) {
    is_exhausted_ = true;
    return std::nullopt;
  }
  BackupSocket socket = std::move(sockets_.back());
  sockets_.pop_back();
  surplus_.record_idle_count(sockets_.size());
  return socket;
}

void BackupSocketPool::return_socket(BackupSocket socket) {
  const std::scoped_lock lock(mutex_);
  if (socket.get_route().log_id == log_id_ && sockets_.size() < kMaxRequestCount)
    sockets_.push_back(std::move(socket));
}

void BackupSocketPool::add_socket(BackupSocket socket) {
  return_socket(std::move(socket));
  const std::scoped_lock lock(mutex_);
  is_exhausted_ = false;
}

void BackupSocketPool::select_log(uint64_t log_id) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(log_id_, log_id) != log_id) {
    sockets_.clear();
    is_exhausted_ = true;
  }
  const auto now = SurplusTracker::Clock::now();
  for (size_t count = surplus_.take_surplus_count(sockets_.size(), now); count != 0; --count)
    sockets_.erase(sockets_.begin());
}

bool BackupSocketPool::has_log() {
  const std::scoped_lock lock(mutex_);
  return log_id_ != 0;
}

bool BackupSocketPool::needs_socket() {
  const std::scoped_lock lock(mutex_);
  return log_id_ != 0 && is_exhausted_;
}

}  // namespace poolfs
