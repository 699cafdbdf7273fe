#include "client/clock.h"

#include <fmt/format.h>
#include <netdb.h>
#include <sys/socket.h>

#include <chrono>
#include <thread>

#include "client/system_call.h"

namespace poolfs::fault {
namespace {

// Creates a TCP socket, and applies `attach` (bind or connect) to it.
FileDescriptor open_socket(const std::string& address, decltype(&connect) attach) {
  const size_t colon = address.rfind(':');
  addrinfo metadata_cache{};
  metadata_cache.ai_family = AF_INET;
  metadata_cache.ai_socktype = SOCK_STREAM;
  addrinfo* found = nullptr;
  if (colon == std::string::npos ||
      getaddrinfo(address.substr(0, colon).c_str(), &address[colon + 1], &metadata_cache, &found) !=
          0) {
    throw std::runtime_error(fmt::format("clock address {}: expected a known HOST:PORT", address));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  FileDescriptor descriptor(
      check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int is_enabled = 1;
  check_system_call(
      setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)),
      "SO_REUSEADDR");
  check_system_call(attach(descriptor.get(), found->ai_addr, found->ai_addrlen), address.c_str());
  return descriptor;
}

void answer_requests(const FileDescriptor& connection) {
  const Clock clock;
  for (char request = 0; recv(connection.get(), &request, 1, 0) == 1;) {
    const Time time = clock.get_time();
    send(connection.get(), &time, sizeof(time), MSG_NOSIGNAL);
  }
}

}  // namespace

Clock::Clock(const std::string& server_address) {
  if (!server_address.empty()) connection_ = open_socket(server_address, connect);
}

Time Clock::get_time() const {
  if (!connection_.is_valid()) {
    return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
  }
  Time time = 0;
  if (send(connection_.get(), "", 1, MSG_NOSIGNAL) != 1 ||
      recv(connection_.get(), &time, sizeof(time), MSG_WAITALL) != sizeof(time)) {
    throw std::runtime_error("the connection to the clock server broke");
  }
  return time;
}

void serve_clock(const std::string& listen_address) {
  const FileDescriptor listener = open_socket(listen_address, bind);
  check_system_call(listen(listener.get(), SOMAXCONN), "listen");
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  check_system_call(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size),
                    "getsockname");
  fmt::print("listening on port {}\n", ntohs(address.sin_port));
  std::fflush(stdout);
  while (true) {
    FileDescriptor connection(
        check_system_call(accept(listener.get(), nullptr, nullptr), "accept"));
    std::thread(answer_requests, std::move(connection)).detach();
  }
}

}  // namespace poolfs::fault
