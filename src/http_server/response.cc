#include "http_server/response.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/http/status.hpp>
#include <chrono>
#include <ctime>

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
  constexpr size_t kTypicalSize = 320;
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
  Response response{.status = status, .size = text.size()};
  response.text = std::move(text);
  response.set_content_type(content_type);
  return response;
}

std::string format_http_date(time_t time) {
  // Each hit needs one, and the formats of <fmt/chrono.h> construct a stream and a locale.
  using namespace std::chrono;
  const sys_seconds time_point{seconds(time)};
  const sys_days day = floor<days>(time_point);
  const year_month_day date(day);
  const hh_mm_ss clock_time(time_point - day);
  return fmt::format(
      FMT_COMPILE("{}, {:02} {} {} {:02}:{:02}:{:02} GMT"),
      std::string_view("SunMonTueWedThuFriSat").substr(size_t{3} * weekday(day).c_encoding(), 3),
      static_cast<unsigned>(date.day()),
      std::string_view("JanFebMarAprMayJunJulAugSepOctNovDec")
          .substr(size_t{3} * (static_cast<unsigned>(date.month()) - 1), 3),
      static_cast<int>(date.year()), clock_time.hours().count(), clock_time.minutes().count(),
      clock_time.seconds().count());
}

std::optional<time_t> parse_http_date(std::string_view text) {
  const std::string terminated_text(text);
  for (const char* format : {"%a, %d %b %Y %T GMT", "%a, %d-%b-%y %T GMT", "%a %b %d %T %Y"}) {
    tm fields{};
    if (strptime(terminated_text.c_str(), format, &fields) == terminated_text.c_str() + text.size())
      return timegm(&fields);
  }
  return std::nullopt;
}

}  // namespace poolfs::http
