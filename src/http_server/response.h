#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "common/result.h"

namespace poolfs::http {

namespace status {
inline constexpr unsigned kOk = 200;
inline constexpr unsigned kCreated = 201;
inline constexpr unsigned kNoContent = 204;
inline constexpr unsigned kPartialContent = 206;
inline constexpr unsigned kMultiStatus = 207;
inline constexpr unsigned kNotModified = 304;
inline constexpr unsigned kBadRequest = 400;
inline constexpr unsigned kUnauthorized = 401;
inline constexpr unsigned kForbidden = 403;
inline constexpr unsigned kNotFound = 404;
inline constexpr unsigned kMethodNotAllowed = 405;
inline constexpr unsigned kConflict = 409;
inline constexpr unsigned kPreconditionFailed = 412;
inline constexpr unsigned kContentTooLarge = 413;
inline constexpr unsigned kUriTooLong = 414;
inline constexpr unsigned kRangeNotSatisfiable = 416;
inline constexpr unsigned kHeadTooLarge = 431;
inline constexpr unsigned kNotImplemented = 501;
inline constexpr unsigned kServiceUnavailable = 503;
inline constexpr unsigned kInsufficientStorage = 507;
}  // namespace status

// A body that is produced in parts. Each part is valid until the next call.
class BodySource {
 public:
  virtual ~BodySource() = default;
  // The part that is sent together with the head. It may be empty.
  virtual std::span<const std::byte> get_first_part() = 0;
  // A failure closes the connection, so the client gets fewer bytes than the Content-Length.
  virtual Result<std::span<const std::byte>> read_next_part() = 0;
};

struct Response {
  // Omits a header whose `value` has a control character, which could end the head.
  void add_header(std::string_view name, std::string_view value);
  void set_content_type(std::string_view content_type);
  bool has_body() const { return status != status::kNoContent && status != status::kNotModified; }
  // Appends the status line, all headers and the empty line.
  void format_head(std::string& output) const;

  unsigned status = status::kOk;
  uint64_t size = 0;  // Of the body, which is `text` or comes from `source`.
  std::string text{};
  std::unique_ptr<BodySource> source{};
  std::string headers{};
  bool should_close = false;  // Ends the connection after the response.
};

Response make_text_response(unsigned status, std::string text = {},
                            std::string_view content_type = "text/plain");
// Returns an IMF-fixdate (RFC 9110, section 5.6.7).
std::string format_http_date(time_t time);
// Also accepts the two obsolete formats.
std::optional<time_t> parse_http_date(std::string_view text);

}  // namespace poolfs::http
