#include "remote/raw_socket.h"

#include <array>

#include "common/net/socket_address.h"
#include "support/result_assertions.h"

namespace poolfs::test {

LoopbackListener listen_on_loopback() {
  SocketAddress address = REQUIRE(resolve_address("127.0.0.1:0")).front();
  FileDescriptor listener = REQUIRE(open_listener(address));
  return {.socket = std::move(listener), .url = "tcp://" + address.format_text()};
}

ClientSocket connect_raw_socket(const std::string& address) {
  return REQUIRE(ClientSocket::connect_to(address, kSocketTimeout, {}));
}

ClientSocket connect_authenticated_socket(const std::string& address,
                                          const ConnectionIdentity& identity) {
  ClientSocket socket = connect_raw_socket(address);
  REQUIRE(socket.authenticate(REQUIRE(load_token_key({})), identity, {}));
  return socket;
}

bool wait_for_close(int socket) {
  std::array<std::byte, 4096> buffer{};
  while (true) {
    const ssize_t size = TEMP_FAILURE_RETRY(recv(socket, buffer.data(), buffer.size(), 0));
    if (size <= 0) return size == 0 || errno != EAGAIN;
  }
}

}  // namespace poolfs::test
