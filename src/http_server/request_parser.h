#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace poolfs::http {

inline constexpr size_t kMaxHeadSize = size_t{32} << 10;

bool equals_ignoring_case(std::string_view left, std::string_view right);

// The strings are valid until the parser starts the next request.
struct RequestHead {
  struct Header {
    std::string_view name;
    std::string_view value;  // Has no surrounding whitespace.
  };

  std::optional<std::string_view> find_header(std::string_view name) const;

  std::string_view method;
  std::string_view target;  // Without the query.
  std::string_view query;
  std::vector<Header> headers;
  std::optional<uint64_t> content_length;
  bool is_chunked = false;
  bool is_http_1_0 = false;
  bool allows_keep_alive = false;
};

// Parses the requests of one connection with Boost.Beast. It also refuses each head that a client
// and a proxy could read differently (RFC 9112, sections 5 and 6.3). After an error the end of the
// request is unknown, so the connection must close.
class RequestParser {
 public:
  RequestParser();
  RequestParser(const RequestParser&) = delete;
  RequestParser& operator=(const RequestParser&) = delete;
  ~RequestParser();

  // Starts the next request, and removes its head from `input`. Returns false if the head is
  // incomplete. The next `input` must then start with the bytes that remain in this one.
  Result<bool> parse_head(std::string_view& input);
  const RequestHead& get_head() const { return head_; }

  // Removes a part of the body from `input`, and returns its content. It removes nothing if it
  // needs more input.
  Result<std::string_view> parse_body(std::string_view& input);
  bool is_request_complete() const;
  // Returns how many of the next bytes are certain to be content.
  uint64_t get_pending_content_size() const;

 private:
  class BeastParser;

  Result<void> copy_head(std::string_view head);
  Result<void> check_headers() const;

  std::unique_ptr<std::optional<BeastParser>> parser_;
  size_t searched_size_ = 0;  // Of an incomplete head.
  std::string head_text_;
  RequestHead head_;
};

}  // namespace poolfs::http
