#include "server/listener.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kAcceptRetryDelay{200};

// These only free the memory of a peer that has vanished or stopped reading. It can reconnect.
constexpr int kKeepAliveIdleSeconds = 30;
constexpr int kKeepAliveIntervalSeconds = 10;
constexpr int kPeerTimeoutMilliseconds = 60'000;

// Accepted sockets inherit these options.
Result<void> configure_peer_timeout(int listener) {
  TRY(set_socket_option(listener, SOL_SOCKET, SO_KEEPALIVE, 1));
  TRY(set_socket_option(listener, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds));
  TRY(set_socket_option(listener, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds));
  return set_socket_option(listener, IPPROTO_TCP, TCP_USER_TIMEOUT, kPeerTimeoutMilliseconds);
}

bool is_closed_by_peer(const AcceptedSocket& accepted) {
  pollfd request{.fd = accepted.socket.get(), .events = POLLRDHUP, .revents = 0};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

bool try_free_resources(ServerProcess& process, const Error& error) {
  if (error.code != EMFILE && error.code != ENFILE && error.code != ENOMEM && error.code != ENOBUFS)
    return false;
  size_t closed_count = 0;
  std::unique_lock lock(process.registry_mutex);
  for (SessionRegistry* registry : process.registries)
    closed_count += registry->close_surplus_gates();
  lock.unlock();
  spdlog::warn("{}; closed {} idle connections", describe_error(error), closed_count);
  std::this_thread::sleep_for(kAcceptRetryDelay);
  return true;
}

Result<std::shared_ptr<Listener>> Listener::open_port(SocketAddress address,
                                                      std::shared_ptr<ServerProcess> process) {
  FileDescriptor socket = TRY(open_listener(address));
  TRY(configure_peer_timeout(socket.get()));
  return std::make_shared<Listener>(
      std::move(socket), address.format_text(),
      process ? std::move(process) : std::make_shared<ServerProcess>());
}

Listener::Listener(FileDescriptor socket, std::string address,
                   std::shared_ptr<ServerProcess> process)
    : socket_(std::move(socket)),
      address_(std::move(address)),
      process_(std::move(process)),
      acceptor_(std::bind_front(&Listener::accept_connections, this)) {}

void Listener::set_handler(SocketHandler handler) {
  const std::scoped_lock lock(mutex_);
  handler_ = std::move(handler);
  if (!handler_) return;
  for (AcceptedSocket& accepted : std::exchange(waiting_sockets_, {})) {
    if (!is_closed_by_peer(accepted)) handler_(std::move(accepted));
  }
}

void Listener::accept_connections(const std::stop_token& stop_token) {
  const std::stop_callback waker(stop_token, [this] { shutdown(socket_.get(), SHUT_RDWR); });
  while (!stop_token.stop_requested()) {
    AcceptedSocket accepted;
    SocketAddress& peer = accepted.peer_address;
    accepted.socket.reset(
        accept4(socket_.get(), peer.get_pointer(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    const bool is_accepted = accepted.socket.is_valid();
    if (!is_accepted)
      try_free_resources(*process_, make_system_error("cannot accept a connection").value());
    const std::scoped_lock lock(mutex_);
    std::erase_if(waiting_sockets_, is_closed_by_peer);
    if (!is_accepted) continue;
    if (handler_) {
      handler_(std::move(accepted));
    } else {
      waiting_sockets_.push_back(std::move(accepted));
    }
  }
}

}  // namespace poolfs
