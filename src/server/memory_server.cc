#include "server/memory_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/local_peer.h"

namespace poolfs {
namespace {

constexpr unsigned kMaxDefaultThreadCount = 16;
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

Result<SocketAddress> resolve_listen_address(const ServerOptions& options) {
  const auto addresses = resolve_address(options.listen_address);
  if (!addresses) {
    return make_error(addresses.error().code, "cannot listen on '{}': {}", options.listen_address,
                      addresses.error().message);
  }
  if (!addresses->front().is_loopback() && options.token_file.empty()) {
    return make_error(EACCES,
                      "{} is not a loopback address, and the server gives raw access to all data; "
                      "set --token-file",
                      options.listen_address);
  }
  return addresses->front();
}

}  // namespace

Result<std::unique_ptr<MemoryServer>> MemoryServer::start(std::shared_ptr<MappedPool> pool,
                                                          const ServerOptions& options) {
  SocketAddress address = TRY(resolve_listen_address(options));
  const TokenKey key = TRY(load_token_key(options.token_file));
  // The lock comes before the listener: it proves that no predecessor can resume a write.
  FileDescriptor pool_lock = TRY(pool->acquire_server_lock());
  auto server = std::make_unique<MemoryServer>(std::move(pool), std::move(pool_lock), key);
  server->listener_ = TRY(open_listener(address));
  TRY(configure_peer_timeout(server->listener_.get()));
  server->address_ = address.format_text();
  if (options.is_formatted) {
    ServerContext& context = server->context_;
    context.use_mark = TRY(server->pool_->acquire_use_mark());
    TRY(context.history.begin_run(context.memory));
  }

  const unsigned thread_count =
      options.thread_count != 0
          ? options.thread_count
          : std::clamp(std::thread::hardware_concurrency(), 1U, kMaxDefaultThreadCount);
  while (server->event_loops_.size() < thread_count) {
    server->event_loops_.push_back(
        TRY(EventLoop::start(server->context_, options.handshake_limits)));
  }
  server->acceptor_ = std::jthread(std::bind_front(&MemoryServer::accept_connections, server.get()),
                                   !options.token_file.empty());
  return server;
}

MemoryServer::MemoryServer(std::shared_ptr<MappedPool> pool, FileDescriptor pool_lock,
                           const TokenKey& key)
    : pool_(std::move(pool)),
      pool_lock_(std::move(pool_lock)),
      context_{.memory = pool_->get_memory(), .key = key} {}

void MemoryServer::accept_connections(const std::stop_token& stop_token, bool has_token) {
  const std::stop_callback waker(stop_token, [this] { shutdown(listener_.get(), SHUT_RDWR); });
  for (size_t accepted_count = 0; !stop_token.stop_requested();) {
    AcceptedSocket accepted;
    SocketAddress& peer = accepted.peer_address;
    accepted.socket.reset(
        accept4(listener_.get(), peer.get_pointer(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (accepted.socket.is_valid()) {
      if (!has_token)
        accepted.admission = check_local_peer(accepted.socket, peer, pool_->get_file());
      event_loops_[accepted_count++ % event_loops_.size()]->add_socket(std::move(accepted));
    } else if (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOBUFS) {
      spdlog::warn("{}", make_system_error("cannot accept a connection").value().message);
      std::this_thread::sleep_for(kAcceptRetryDelay);
    }
  }
}

}  // namespace poolfs
