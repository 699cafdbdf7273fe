#include "http_server/stream.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

namespace poolfs::http {
namespace {

Result<size_t> convert_result(ssize_t size) {
  if (size >= 0) return size;
  if (errno == EAGAIN) return 0;
  return make_error(errno);
}

}  // namespace

void Stream::record_events(uint32_t events) {
  may_have_input_ |= (events & EPOLLIN) != 0;
  has_hangup_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
}

Result<size_t> Stream::receive_bytes(std::span<char> buffer) {
  if (!may_have_input_ && !has_hangup_) return 0;
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket_.get(), buffer.data(), buffer.size(), 0));
  if (size == 0) return make_error(ECONNRESET);
  may_have_input_ = size == std::ssize(buffer);
  return convert_result(size);
}

Result<size_t> Stream::send_bytes(std::span<const char> first, std::span<const char> second) {
  std::array parts = {iovec{const_cast<char*>(first.data()), first.size()},
                      iovec{const_cast<char*>(second.data()), second.size()}};
  msghdr message{};
  message.msg_iov = parts.data();
  message.msg_iovlen = parts.size();
  return convert_result(TEMP_FAILURE_RETRY(sendmsg(socket_.get(), &message, MSG_NOSIGNAL)));
}

void Stream::end_output() { shutdown(socket_.get(), SHUT_WR); }

}  // namespace poolfs::http
