#include "frontend/http/methods/headers.h"

#include <strings.h>

#include <algorithm>
#include <array>

namespace poolfs::http {
namespace {

// Only the first header with each of these names would be read.
constexpr std::array kUniqueNames = {
    MHD_HTTP_HEADER_CONTENT_LENGTH,   MHD_HTTP_HEADER_TRANSFER_ENCODING,
    MHD_HTTP_HEADER_CONTENT_ENCODING, MHD_HTTP_HEADER_HOST,
    MHD_HTTP_HEADER_IF_MATCH,         MHD_HTTP_HEADER_IF_NONE_MATCH};

struct Header {
  const char* name;
  const char* value;
};

std::vector<Header> list_headers(MHD_Connection* connection) {
  const auto add_header = [](void* headers, MHD_ValueKind, const char* name, const char* value) {
    static_cast<std::vector<Header>*>(headers)->push_back({name, value});
    return MHD_YES;
  };
  std::vector<Header> headers;
  MHD_get_connection_values(connection, MHD_HEADER_KIND, add_header, &headers);
  return headers;
}

bool is_token(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](unsigned char byte) {
    return std::isalnum(byte) != 0 ||
           std::string_view("!#$%&'*+-.^_`|~").find(byte) != std::string_view::npos;
  });
}

// libmicrohttpd 0.9 appends a continuation line to the header's name. For that, it copies the name
// to an address after the receive buffer, where the value stays.
bool is_folded(const Header& header) { return std::less()(header.value, header.name); }

}  // namespace

std::optional<std::string_view> find_header(MHD_Connection* connection, const char* name) {
  const char* value = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, name);
  if (value == nullptr) return std::nullopt;
  return std::string_view(value, std::string_view(value).find_last_not_of(" \t") + 1);
}

Result<void> check_framing(MHD_Connection* connection) {
  std::array<bool, kUniqueNames.size()> is_present{};
  for (const Header& header : list_headers(connection)) {
    if (is_folded(header))
      return make_error(kAmbiguousFraming, "a header continues on a second line");
    if (!is_token(header.name) ||
        std::string_view(header.value).find('\r') != std::string_view::npos) {
      return make_error(kAmbiguousFraming, "header '{}' has an invalid character", header.name);
    }
    for (size_t index = 0; index < kUniqueNames.size(); ++index) {
      if (strcasecmp(header.name, kUniqueNames[index]) == 0 &&
          std::exchange(is_present[index], true)) {
        return make_error(kAmbiguousFraming, "header '{}' is repeated", header.name);
      }
    }
  }
  // libmicrohttpd takes the end of the connection as the end of a body with any other coding.
  const auto coding = find_header(connection, MHD_HTTP_HEADER_TRANSFER_ENCODING);
  if (coding && (strcasecmp(coding->data(), "chunked") != 0 ||
                 find_header(connection, MHD_HTTP_HEADER_CONTENT_LENGTH))) {
    return make_error(kAmbiguousFraming,
                      "Transfer-Encoding must be chunked, and excludes Content-Length");
  }
  return {};
}

Result<PublishCondition> parse_preconditions(MHD_Connection* connection, bool is_change) {
  for (const char* name : {MHD_HTTP_HEADER_IF_UNMODIFIED_SINCE, MHD_HTTP_HEADER_IF}) {
    if (is_change && find_header(connection, name)) {
      return make_error(EINVAL, "a change with the header {} is not supported", name);
    }
  }
  const auto required_tags = find_header(connection, MHD_HTTP_HEADER_IF_MATCH);
  const auto excluded_tags = find_header(connection, MHD_HTTP_HEADER_IF_NONE_MATCH);
  return PublishCondition{
      .allows_existing = required_tags.value_or("*") == "*" && excluded_tags != "*",
      .allows_missing = !required_tags};
}

Result<std::optional<uint64_t>> parse_upload_size(MHD_Connection* connection) {
  // Ignoring one of these would store other bytes than the client means.
  for (const char* name : {MHD_HTTP_HEADER_CONTENT_RANGE, MHD_HTTP_HEADER_CONTENT_ENCODING}) {
    if (find_header(connection, name).value_or("identity") != "identity") {
      return make_error(EINVAL, "a PUT with {} is not supported", name);
    }
  }
  if (find_header(connection, MHD_HTTP_HEADER_TRANSFER_ENCODING)) return std::nullopt;
  // libmicrohttpd has refused every value but a number.
  if (const auto length = find_header(connection, MHD_HTTP_HEADER_CONTENT_LENGTH)) {
    return std::strtoull(length->data(), nullptr, 10);
  }
  return make_error(EINVAL, "a PUT needs Content-Length, or Transfer-Encoding: chunked");
}

}  // namespace poolfs::http
