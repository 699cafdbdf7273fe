#pragma once

#include "common/net/socket_address.h"
#include "support/result_assertions.h"
#include "support/system_calls.h"

namespace poolfs::test {

// A loopback port for a server that restarts. While the server is down, connections are refused,
// and the kernel assigns the port to no other socket.
class ReservedPort {
 public:
  std::string get_address() const { return address_.format_text(); }

 private:
  SocketAddress address_ = REQUIRE(resolve_address("127.0.0.1:0")).front();
  FileDescriptor socket_ = REQUIRE(bind_socket(address_));
};

}  // namespace poolfs::test
