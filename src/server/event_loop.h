#pragma once

#include <chrono>
#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "common/net/socket_address.h"
#include "common/os/file_descriptor.h"
#include "server/session/host_session.h"

namespace poolfs {

struct HandshakeLimits {
  std::chrono::milliseconds timeout = std::chrono::seconds(10);
  // One more unauthenticated connection closes the oldest. A server divides this count among its
  // threads. The default admits the most hosts of a pool, which may all join at once.
  size_t max_pending_count = 2048;
};

struct AcceptedSocket {
  FileDescriptor socket;  // Non-blocking.
  SocketAddress peer_address;
  Result<void> admission{};
};

// One thread that serves many connections. It never waits for a peer, and gives each ready
// connection at most one request in turn.
class EventLoop {
 public:
  static Result<std::unique_ptr<EventLoop>> start(ServerContext& context,
                                                  const HandshakeLimits& limits);

  EventLoop(ServerContext& context, const HandshakeLimits& limits, FileDescriptor epoll,
            FileDescriptor wakeup_event);
  // Closes all connections. No batch executes afterwards.
  ~EventLoop();

  // Thread-safe.
  void add_socket(AcceptedSocket accepted);

 private:
  struct Connection;
  using ConnectionList = std::list<Connection>;

  void run_loop(const std::stop_token& stop_token);
  // Thread-safe.
  void wake_connection(Connection& connection);
  void handle_wakeup();
  void expire_handshakes();
  void serve_connection(Connection& connection);
  Result<void> transfer_bytes(Connection& connection);
  void close_connection(Connection& connection, const Error& cause);

  ServerContext& context_;
  HandshakeLimits limits_;
  FileDescriptor epoll_;
  FileDescriptor wakeup_event_;
  std::mutex mutex_;
  std::vector<AcceptedSocket> accepted_sockets_;  // Guarded by `mutex_`.
  std::set<Connection*> woken_connections_;       // Guarded by `mutex_`.

  ConnectionList pending_connections_;  // Unauthenticated, oldest first.
  ConnectionList authenticated_connections_;
  std::chrono::steady_clock::time_point next_warning_time_;
  std::jthread thread_;  // Last, so that it is joined first.
};

}  // namespace poolfs
