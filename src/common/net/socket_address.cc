#include "common/net/socket_address.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <charconv>
#include <cstring>
#include <map>
#include <memory>

namespace poolfs {
namespace {

std::map<std::string, FileDescriptor> inherited_listeners;  // By address.

}  // namespace

std::string remove_port(std::string_view address) {
  return std::string(address.ends_with(']') ? address : address.substr(0, address.rfind(':')));
}

std::string replace_port(std::string_view address, uint16_t port) {
  return fmt::format("{}:{}", remove_port(address), port);
}

std::string add_default_port(std::string_view address, uint16_t port) {
  return remove_port(address) == address ? replace_port(address, port) : std::string(address);
}

Result<HostAndPort> split_address(std::string_view text) {
  if (text.starts_with(kTcpScheme)) text.remove_prefix(kTcpScheme.size());
  if (text.ends_with('/')) text.remove_suffix(1);
  std::string host = remove_port(text);
  if (host.empty() || host == text) {
    return make_error(EINVAL, "the address must have the form HOST:PORT");
  }
  const std::string_view digits = text.substr(host.size() + 1);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (error != std::errc() || end != digits.end()) {
    return make_error(EINVAL, "port '{}' is not a number from 0 to 65535", digits);
  }
  return HostAndPort{.host = std::move(host), .port = port};
}

bool SocketAddress::is_loopback() const {
  if (storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(&storage)->sin6_addr);
  }
  const uint32_t address = ntohl(reinterpret_cast<const sockaddr_in*>(&storage)->sin_addr.s_addr);
  return address >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

std::string SocketAddress::format_text() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get_pointer(), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                       : fmt::format("{}:{}", host.data(), port.data());
}

Result<std::vector<SocketAddress>> resolve_address(std::string_view text) {
  const HostAndPort parts = TRY(split_address(text));
  addrinfo hints{};
  hints.ai_flags = AI_NUMERICSERV;
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* list = nullptr;
  const int status =
      getaddrinfo(parts.host.c_str(), std::to_string(parts.port).c_str(), &hints, &list);
  if (status != 0) {
    return make_error(EHOSTUNREACH, "cannot resolve '{}': {}", parts.host, gai_strerror(status));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(list, freeaddrinfo);
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& address = addresses.emplace_back();
    address.size = entry->ai_addrlen;
    std::memcpy(&address.storage, entry->ai_addr, entry->ai_addrlen);
  }
  return addresses;
}

Result<FileDescriptor> bind_socket(SocketAddress& address) {
  const std::string context = "cannot listen on " + address.format_text();
  FileDescriptor listener(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!listener.is_valid()) return make_system_error(context);
  TRY(set_socket_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1));
  TRY(set_socket_option(listener.get(), IPPROTO_TCP, TCP_NODELAY, 1));
  if (bind(listener.get(), address.get_pointer(), address.size) != 0 ||
      getsockname(listener.get(), address.get_pointer(), &address.size) != 0) {
    return make_system_error(context);
  }
  return listener;
}

void add_inherited_listener(FileDescriptor listener) {
  SocketAddress address;
  getsockname(listener.get(), address.get_pointer(), &address.size);
  inherited_listeners[address.format_text()] = std::move(listener);
}

void shut_down_inherited_listeners() {
  for (const auto& [address, listener] : inherited_listeners) shutdown(listener.get(), SHUT_RDWR);
  inherited_listeners.clear();
}

Result<FileDescriptor> open_listener(SocketAddress& address) {
  if (auto inherited = inherited_listeners.extract(address.format_text())) {
    return std::move(inherited.mapped());
  }
  FileDescriptor listener = TRY(bind_socket(address));
  if (listen(listener.get(), SOMAXCONN) == 0) return listener;
  return make_system_error("cannot listen on " + address.format_text());
}

}  // namespace poolfs
