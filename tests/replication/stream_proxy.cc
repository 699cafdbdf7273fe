#include "stream_proxy.h"

#include <poll.h>

#include "pool/remote/client_socket.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

constexpr int kPollMilliseconds = 10;

// Compares both ends: the kernel gives one local port to connections with different destinations,
// also in different processes.
bool is_own_connection(const std::string& source_address, const std::string& target_address) {
  return std::ranges::any_of(
      std::filesystem::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
        const int socket = std::stoi(entry.path().filename());
        SocketAddress source;
        SocketAddress target;
        return getsockname(socket, source.get_pointer(), &source.size) == 0 &&
               getpeername(socket, target.get_pointer(), &target.size) == 0 &&
               source.format_text() == source_address && target.format_text() == target_address;
      });
}

}  // namespace

StreamProxy::StreamProxy(std::string server_address, bool admits_this_process)
    : server_address_(std::move(server_address)), admits_this_process_(admits_this_process) {
  SocketAddress address = REQUIRE(resolve_address("127.0.0.1:0")).front();
  listener_ = REQUIRE(open_listener(address));
  address_ = address.format_text();
  acceptor_ = std::jthread(std::bind_front(&StreamProxy::accept_connections, this));
}

void StreamProxy::accept_connections(const std::stop_token& stop_token) {
  const std::stop_callback waker(stop_token, [this] { shutdown(listener_.get(), SHUT_RDWR); });
  std::vector<std::jthread> relays;
  while (!stop_token.stop_requested()) {
    SocketAddress peer;
    FileDescriptor client(accept4(listener_.get(), peer.get_pointer(), &peer.size, SOCK_CLOEXEC));
    if (!client.is_valid()) continue;
    if (!admits_this_process_ && is_own_connection(peer.format_text(), address_)) continue;
    relays.emplace_back(std::bind_front(&StreamProxy::relay_bytes, this), std::move(client));
  }
}

void StreamProxy::relay_bytes(const std::stop_token& stop_token, FileDescriptor client) const {
  const auto server =
      ClientSocket::connect_to(server_address_, std::chrono::seconds(5), stop_token);
  if (!server) return;
  const std::array sockets = {client.get(), server->get_descriptor()};
  const std::stop_callback waker(stop_token, [&] { shutdown(client.get(), SHUT_RDWR); });
  ByteBuffer buffer(size_t{64} << 10);
  while (!stop_token.stop_requested()) {
    const auto is_held = [this](size_t index) -> bool {
      return index == 0 ? holds_requests_ : holds_replies_;
    };
    std::array<pollfd, 2> requests{};
    for (const size_t index : {0, 1})
      requests.at(index) = {is_held(index) ? -1 : sockets.at(index), POLLIN, 0};
    poll(requests.data(), requests.size(), kPollMilliseconds);
    for (const size_t index : {0, 1}) {
      if (requests.at(index).revents == 0 || is_held(index)) continue;
      const ssize_t size = recv(sockets.at(index), buffer.data(), buffer.size(), 0);
      if (size <= 0 || !send_all(sockets.at(1 - index), std::span(buffer).first(size))) return;
      if (index == 0) request_size_ += size;
      std::this_thread::sleep_for(size * byte_delay_.load());
    }
  }
}

}  // namespace poolfs::test
