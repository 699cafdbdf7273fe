// A blocking HTTP/1.1 client for a cache: the mount's listener, or any server with GET and PUT.
#pragma once

#include <chrono>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "common/net/http_stream.h"
#include "common/net/socket_address.h"

namespace poolfs::http {

// Before a path, it makes a listener answer GET and HEAD with 404 in place of 503.
inline constexpr std::string_view kMissOnOutagePrefix = "/.miss-on-outage/";

struct Url {
  // Whether `text` has a scheme, supported or not.
  static bool is_url(std::string_view text);
  // Accepts http://HOST[:PORT][/PATH], and the same with https.
  static Result<Url> parse(std::string_view text);

  std::string authority;  // HOST:PORT.
  std::string path;       // Has no trailing slash.
  bool uses_tls = false;
};

struct ClientOptions {
  std::string token{};
  // Bounds each connect, send and receive call. 0 waits indefinitely.
  std::chrono::milliseconds timeout{0};
};

// Connects on demand, and keeps the connection alive. One thread at a time may use it.
class ClientConnection {
 public:
  using Bytes = std::span<const std::byte>;
  using BodyHandler = std::function<Result<void>(Bytes part)>;

  ClientConnection(Url url, ClientOptions options);

  // Sends the concatenated `body_parts` to `path` below the URL, and passes the body of a 2xx
  // response to `on_body`. Fails with ENOENT for 404, EACCES for 401 and 403, ENOSPC for 413 and
  // 507, EINVAL for another 4xx that a retry would get again, EBUSY for 429 and for any other
  // status with Retry-After, EIO for one without, EPROTO if TLS fails or the response is not HTTP,
  // and ENOTCONN if no complete response arrives.
  Result<void> send_request(std::string_view method, std::string_view path,
                            std::initializer_list<Bytes> body_parts = {},
                            const BodyHandler& on_body = {});

 private:
  struct Response {
    bool has_begun = false;
    unsigned status = 0;
    bool has_retry_after = false;
    std::string error_text;
  };

  Result<void> connect_socket();
  Result<void> send_message(std::string_view head, std::initializer_list<Bytes> body_parts);
  // `input_size` counts the received bytes at the start of `buffer_` that are not parsed yet.
  Result<void> receive_response(bool has_body, const BodyHandler& on_body, Response& response,
                                size_t& input_size);

  Url url_;
  ClientOptions options_;
  std::unique_ptr<Stream> stream_;
  std::vector<char> buffer_;
};

}  // namespace poolfs::http
