// Sockets on loopback that do not follow the protocol by themselves.
#pragma once

#include <chrono>
#include <string>

#include "pool/remote/client_socket.h"

namespace poolfs::test {

inline constexpr std::chrono::seconds kSocketTimeout{60};

struct LoopbackListener {
  FileDescriptor socket;
  std::string url;
};

LoopbackListener listen_on_loopback();
ClientSocket connect_raw_socket(const std::string& address);
// Completes the handshake with a server that has no token.
ClientSocket connect_authenticated_socket(const std::string& address,
                                          const ConnectionIdentity& identity);

// Discards input until the peer closes the connection. Returns false after a receive timeout.
[[nodiscard]] bool wait_for_close(int socket);

}  // namespace poolfs::test
