#pragma once

#include "http_server/connection_table.h"
#include "http_server/event_loop.h"

namespace poolfs::http {

// Serves HTTP on a listening socket. A busy connection has a thread of its own, and any other takes
// one only while its handler runs. Thread-safe.
class SocketServer {
 public:
  struct Options {
    const char* thread_name;
    // The number of handlers that start without a delay while others block. See EventLoop.
    size_t concurrency;
    size_t max_connection_count;
    std::chrono::seconds idle_timeout;
    std::atomic<uint64_t>& connection_count;  // A gauge, which several servers may share.
    HandlerFactory make_handler;
    // Empty without TLS. A null result refuses the connection.
    std::function<TlsSession()> create_tls_session{};
  };

  explicit SocketServer(Options options);
  SocketServer(const SocketServer&) = delete;
  SocketServer& operator=(const SocketServer&) = delete;
  // Ends all connections, and waits for the running handlers.
  ~SocketServer();

  Result<void> start_accepting(FileDescriptor listener);
  // Leaves new connections to another process, and closes each open one after its next response.
  void stop_accepting();
  bool is_accepting() const { return is_accepting_; }
  // Counts the admitted requests whose response has not been sent completely.
  size_t count_active_requests() { return connections_.count_active_requests(); }

 private:
  using Slot = ConnectionTable::Slot;

  void handle_event(void* source, uint32_t events);
  Slot* accept_connection();
  // The caller owns `slot`.
  void run_connection(Slot& slot);
  // Serves `slot` outside the epoll instance until it pauses, so that its client always wakes the
  // same thread, and takes no shared lock for that. Returns false if the connection has ended.
  bool run_busy_connection(Slot& slot);

  const Options options_;
  std::atomic<bool> is_accepting_ = true;
  std::mutex listener_mutex_;
  FileDescriptor listener_;
  ConnectionTable connections_;
  EventLoop loop_;
};

}  // namespace poolfs::http
