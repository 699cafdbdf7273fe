#include "http_client.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/fsuid.h>

#include "common/net/socket_address.h"
#include "support/result_assertions.h"
#include "support/system_calls.h"

namespace poolfs::test {

HttpClient::HttpClient(const std::string& url, uid_t uid,
                       const std::function<void(int)>& prepare_socket) {
  const SocketAddress address = REQUIRE(resolve_address(url.substr(url.find("//") + 2))).front();
  // `poolfs run` serves no more calls of a process that has called setfsuid().
  if (uid != geteuid()) setfsuid(uid);
  socket_.reset(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (uid != geteuid()) setfsuid(geteuid());
  REQUIRE(set_socket_option(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, timeval{60, 0}));
  REQUIRE(set_socket_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1));
  if (prepare_socket) prepare_socket(socket_.get());
  check_call(connect(socket_.get(), address.get_pointer(), address.size), url);
}

void HttpClient::send_headers(std::string_view request, std::string_view headers) {
  send_bytes(fmt::format("{} HTTP/1.1\r\n{}{}\r\n", request,
                         headers.starts_with("Host") ? "" : "Host: localhost\r\n", headers));
}

void HttpClient::send_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    bytes.remove_prefix(
        check_call(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), "send"));
  }
}

HttpResponse HttpClient::receive_headers() {
  std::string headers;
  while (!headers.ends_with("\r\n\r\n")) {
    const std::string byte = receive_bytes(1);
    if (byte.empty()) return {};
    headers += byte;
  }
  return {std::stoi(headers.substr(headers.find(' '))), headers};
}

std::string HttpClient::receive_bytes(size_t size) {
  std::string bytes(size, '\0');
  size_t offset = 0;
  while (offset < size) {
    // With SO_RCVTIMEO, a pause of this process interrupts the call.
    const ssize_t count = recv(socket_.get(), &bytes[offset], size - offset, MSG_WAITALL);
    if (count < 0 && errno == EINTR) continue;
    if (count == 0 || (count < 0 && offset > 0)) break;
    offset += check_call(count, "recv");
  }
  bytes.resize(offset);
  return bytes;
}

HttpResponse HttpClient::execute_request(std::string_view request, std::string_view body,
                                         std::string_view headers) {
  constexpr std::string_view kLengthHeader = "Content-Length: ";
  send_headers(request, fmt::format("{}{}{}\r\n", headers, kLengthHeader, body.size()));
  send_bytes(body);
  HttpResponse response = receive_headers();
  const size_t position = response.headers.find(kLengthHeader);
  if (position != std::string::npos && !request.starts_with("HEAD")) {
    response.body =
        receive_bytes(std::stoul(response.headers.substr(position + kLengthHeader.size())));
  }
  return response;
}

}  // namespace poolfs::test
