// The port of a server. It can outlast that server, and be open before the server has read its
// file. A client then waits, and so can tell a starting server from a stopped one.
#pragma once

#include <functional>
#include <thread>

#include "server/event_loop.h"

namespace poolfs {

class Listener {
 public:
  using SocketHandler = std::function<void(AcceptedSocket)>;

  static Result<std::shared_ptr<Listener>> open_port(SocketAddress address,
                                                     std::shared_ptr<ServerProcess> process);
  Listener(FileDescriptor socket, std::string address, std::shared_ptr<ServerProcess> process);

  // The numeric HOST:PORT.
  const std::string& get_address() const { return address_; }
  // `handler` also gets the clients that have waited for one. After the return, no earlier handler
  // runs. Thread-safe.
  void set_handler(SocketHandler handler);

 private:
  void accept_connections(const std::stop_token& stop_token);

  const FileDescriptor socket_;
  const std::string address_;
  const std::shared_ptr<ServerProcess> process_;
  std::mutex mutex_;
  SocketHandler handler_;
  // In the kernel's queue, the clients that have timed out would keep out all later ones.
  std::vector<AcceptedSocket> waiting_sockets_;
  std::jthread acceptor_;
};

// Returns false unless `error` is a lack of descriptors or memory. Otherwise it closes the surplus
// connections of the whole process, and waits until a retry may succeed.
bool try_free_resources(ServerProcess& process, const Error& error);

}  // namespace poolfs
