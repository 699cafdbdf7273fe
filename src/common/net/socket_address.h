#pragma once

#include <sys/socket.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

inline constexpr std::string_view kTcpScheme = "tcp://";

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  bool is_loopback() const;
  // Returns the numeric HOST:PORT.
  std::string format_text() const;
};

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// For HOST[:PORT]. An IPv6 host keeps its brackets.
std::string remove_port(std::string_view address);
std::string replace_port(std::string_view address, uint16_t port);
std::string add_default_port(std::string_view address, uint16_t port);

// Both accept HOST:PORT and [IPV6]:PORT, also with the tcp:// scheme and a trailing slash.
Result<HostAndPort> split_address(std::string_view text);
// The result is never empty.
Result<std::vector<SocketAddress>> resolve_address(std::string_view text);

// Both replace port 0 in `address` by the port that the kernel selected. Accepted sockets have
// TCP_NODELAY.
Result<FileDescriptor> bind_socket(SocketAddress& address);
Result<FileDescriptor> open_listener(SocketAddress& address);
// Has open_listener() return another process's `listener` for its address. Not thread-safe.
void add_inherited_listener(FileDescriptor listener);
// Makes those that open_listener() has not returned refuse connections, in every process.
void shut_down_inherited_listeners();

template <typename T>
Result<void> set_socket_option(int socket, int level, int option, const T& value) {
  if (setsockopt(socket, level, option, &value, sizeof(value)) == 0) return {};
  return make_system_error(fmt::format("cannot set socket option {} at level {}", option, level));
}

}  // namespace poolfs
