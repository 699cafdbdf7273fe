#include "http_server/response.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/http/status.hpp>

namespace poolfs::http {
namespace {

std::string_view get_current_date() {
  thread_local time_t formatted_time = -1;
  thread_local std::string text;
  const time_t now = time(nullptr);
  if (std::exchange(formatted_time, now) != now) text = format_http_date(now);
  return text;
}

}  // namespace

void Response::add_header(std::string_view name, std::string_view value) {
  if (std::ranges::any_of(value, [](unsigned char byte) { return byte < ' ' && byte != '\t'; }))
    return;
  constexpr size_t kTypicalSize = 256;
  if (headers.empty()) headers.reserve(kTypicalSize);
  headers.append(name).append(": ").append(value).append("\r\n");
}

void Response::set_content_type(std::string_view content_type) {
  if (size == 0) return;
  add_header("Content-Type", content_type);
  add_header("X-Content-Type-Options", "nosniff");
}

void Response::format_head(std::string& output) const {
  const auto reason = obsolete_reason(static_cast<boost::beast::http::status>(status));
  output.append("HTTP/1.1 ").append(fmt::format_int(status).c_str()).append(" ");
  output.append(reason.data(), reason.size()).append("\r\nDate: ").append(get_current_date());
  if (has_body()) output.append("\r\nContent-Length: ").append(fmt::format_int(size).c_str());
  output.append("\r\n").append(headers).append("\r\n");
}

Response make_text_response(unsigned status, std::string text, std::string_view content_type) {
  Response response{.status = status, .size = text.size(), .text = std::move(text)};
  response.set_content_type(content_type);
  return response;
}

std::string format_http_date(time_t time) {
  return fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(time));
}

}  // namespace poolfs::http
