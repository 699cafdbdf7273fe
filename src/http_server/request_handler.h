// What an application implements to serve HTTP. Each call may block.
#pragma once

#include <functional>

#include "common/net/http_stream.h"
#include "http_server/request_parser.h"
#include "http_server/response.h"
#include "poolfs/types.h"

namespace poolfs::http {

// What the requests of one connection share.
struct Client {
  Stream stream;
  uint64_t sent_body_size = 0;  // Of the current response.
  // For the application to store the identity.
  std::optional<Caller> caller{};
  std::string address{};
};

// One request. It is destroyed once the response has been sent, or the connection has ended.
class RequestHandler {
 public:
  virtual ~RequestHandler() = default;

  // A connection without an admitted request is the first to be displaced by a new one.
  virtual bool is_admitted() const = 0;
  // If this is false, a client that waits for "100 Continue" gets the response at once.
  // Any other body is received: closing a socket with unread input would lose the response.
  virtual bool needs_body() const = 0;
  // Returns where the next bytes of the body save a copy if receive_data() gets them there.
  virtual std::span<std::byte> get_body_buffer() { return {}; }
  virtual void receive_data(std::span<const std::byte> /*data*/) {}
  // A request that is cut off never gets this call.
  virtual Response make_response() = 0;
};

// Sends a response that is known from the head, to any client.
class FixedResponse : public RequestHandler {
 public:
  explicit FixedResponse(Response response) : response_(std::move(response)) {}

  bool is_admitted() const override { return false; }
  bool needs_body() const override { return false; }
  Response make_response() override { return std::move(response_); }

 private:
  Response response_;
};

// `head` and `client` outlive the result.
using HandlerFactory =
    std::function<std::unique_ptr<RequestHandler>(const RequestHead& head, Client& client)>;

}  // namespace poolfs::http
