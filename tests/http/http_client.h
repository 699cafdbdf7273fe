// A client that sends requests as they are written. Failures throw std::runtime_error.
#pragma once

#include <functional>
#include <string>

#include "common/os/file_descriptor.h"

namespace poolfs::test {

struct HttpResponse {
  int status = 0;  // 0 if the server has closed the connection instead.
  std::string headers{};
  std::string body{};
};

class HttpClient {
 public:
  // The socket belongs to `uid`. `prepare_socket` runs before it connects.
  explicit HttpClient(const std::string& url, uid_t uid = geteuid(),
                      const std::function<void(int socket)>& prepare_socket = {});

  int get_socket() const { return socket_.get(); }

  // `request` is "METHOD PATH". Each of the `headers` ends with CRLF.
  void send_headers(std::string_view request, std::string_view headers = {});
  void send_bytes(std::string_view bytes);
  HttpResponse receive_headers();
  // Returns fewer than `size` bytes if the connection ends.
  std::string receive_bytes(size_t size);
  HttpResponse execute_request(std::string_view request, std::string_view body = {},
                               std::string_view headers = {});

 private:
  FileDescriptor socket_;
};

}  // namespace poolfs::test
