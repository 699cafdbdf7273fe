// Checks that the requests do not depend on how the input is split into packets, and that the
// parsers of paths, ranges, dates and entity tags keep their promises.
#include "request_fuzzer.h"

#include <cstdlib>

#include "frontend/http/methods/byte_range.h"
#include "frontend/http/methods/headers.h"
#include "frontend/http/methods/tool_paths.h"
#include "frontend/http/methods/url_path.h"
#include "http_server/response.h"

namespace poolfs::test {
namespace {

void check_condition(bool condition, const char* description) {
  if (condition) return;
  fmt::print(stderr, "false: {}\n", description);
  std::abort();
}

void check_head(const http::RequestHead& head) {
  check_condition(!head.is_chunked || !head.content_length, "a body has one framing");
  if (const auto path = http::parse_url_path(http::get_target_path(head.target))) {
    const std::string text = http::encode_url_path(*path) + '/';
    const auto copy = http::parse_url_path(text);
    check_condition(
        copy ? copy->get_components() == path->get_components() : copy.error().code == ENAMETOOLONG,
        "an encoded path names the same object");
    std::ignore = http::add_turborepo_team(head.query, *path);
  }
  std::ignore = http::parse_change_preconditions(head);
  std::ignore = http::parse_upload_size(head);
  for (const auto& [name, value] : head.headers) {
    check_condition(!name.empty() && value.find_first_of(std::string_view("\r\n\0", 3)) ==
                                         std::string_view::npos,
                    "a header is one line");
    constexpr uint64_t kObjectSize = 100;
    if (const auto range = http::parse_byte_range(value, kObjectSize).value_or(std::nullopt))
      check_condition(range->offset < range->end_offset && range->end_offset <= kObjectSize,
                      "a range is inside the object");
    if (const time_t time = http::parse_http_date(value).value_or(-1);
        time >= 0 && time <= UINT32_MAX)
      check_condition(http::parse_http_date(http::format_http_date(time)) == time,
                      "a formatted date is the same date");
    std::ignore = http::matches_entity_tag(value, "\"tag\"", /*allows_weak_tag=*/false);
  }
}

// Returns the complete requests before the first error.
std::string parse_requests(std::string_view input, size_t packet_size) {
  http::RequestParser parser;
  std::string requests;
  std::optional<std::string> request;
  // Exactly the unparsed bytes, so that AddressSanitizer reports a read beyond them.
  std::vector<char> buffer;
  while (true) {
    std::string_view text(buffer.data(), buffer.size());
    if (!request) {
      const Result<bool> is_complete = parser.parse_head(text);
      if (!is_complete) return requests;
      if (*is_complete) {
        const http::RequestHead& head = parser.get_head();
        check_head(head);
        request =
            fmt::format("{} {} {} {}\n", head.method, head.target, head.query, head.headers.size());
      }
    } else if (!text.empty()) {
      const uint64_t content_size =
          std::min<uint64_t>(parser.get_pending_content_size(), text.size());
      const Result<std::string_view> content = parser.parse_body(text);
      check_condition(content_size == 0 || (content && content->size() == content_size),
                      "pending content is content");
      if (!content) return requests;
      *request += *content;
    }
    if (request && parser.is_request_complete()) requests += *std::exchange(request, std::nullopt);
    std::string unparsed_text(text);
    if (text.size() == buffer.size()) {
      if (input.empty()) return requests;
      unparsed_text += input.substr(0, packet_size);
      input.remove_prefix(std::min(packet_size, input.size()));
    }
    buffer = std::vector(unparsed_text.begin(), unparsed_text.end());
  }
}

}  // namespace
}  // namespace poolfs::test

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace poolfs::test;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const std::string requests = parse_requests(input, size);
  for (const size_t packet_size : {1, 7})
    check_condition(parse_requests(input, packet_size) == requests, "packets do not matter");
  return 0;
}
