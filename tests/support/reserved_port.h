#pragma once

#include "pool/socket_address.h"
#include "support/result_assertions.h"
#include "support/system_calls.h"

namespace poolfs::test {

// A loopback port for a server that restarts. While the server is down, connections are refused,
// and the kernel assigns the port to no other socket.
class ReservedPort {
 public:
  ReservedPort() {
    REQUIRE(set_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEADDR, 1));
    check_call(bind(socket_.get(), address_.get_pointer(), address_.size), "bind");
    check_call(getsockname(socket_.get(), address_.get_pointer(), &address_.size), "getsockname");
  }

  std::string get_address() const { return address_.format_text(); }

 private:
  FileDescriptor socket_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  SocketAddress address_ = REQUIRE(resolve_address("127.0.0.1:0")).front();
};

}  // namespace poolfs::test
