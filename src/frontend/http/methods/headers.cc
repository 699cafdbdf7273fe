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
    MHD_HTTP_HEADER_IF_MATCH,         MHD_HTTP_HEADER_IF_NONE_MATCH,
    MHD_HTTP_HEADER_CONTENT_RANGE};

constexpr std::string_view kEntityTagPrefix = "\"poolfs-";

struct Header {
  const char* name;
  const char* value;
};

std::vector<Header> list_headers(MHD_Connection* connection, MHD_ValueKind kind = MHD_HEADER_KIND) {
  const auto add_header = [](void* headers, MHD_ValueKind, const char* name, const char* value) {
    static_cast<std::vector<Header>*>(headers)->push_back({name, value});
    return MHD_YES;
  };
  std::vector<Header> headers;
  MHD_get_connection_values(connection, kind, add_header, &headers);
  return headers;
}

bool is_token(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](unsigned char byte) {
    return std::isalnum(byte) != 0 ||
           std::string_view("!#$%&'*+-.^_`|~").find(byte) != std::string_view::npos;
  });
}

// libmicrohttpd 0.9 parses the head of a request in place, into C strings. It therefore drops what
// follows a NUL, takes a line with an empty name for the end of the head, and appends a folded line
// to a copy of the header's name. Returns true if the strings follow each other, with nothing
// between them but the separators that the parser has replaced with NULs, and blanks.
bool is_head_parsed_completely(MHD_Connection* connection, const RequestLine& line) {
  std::string_view rest(
      line.method,
      MHD_get_connection_info(connection, MHD_CONNECTION_INFO_REQUEST_HEADER_SIZE)->header_size);
  const auto skip_string = [&rest](const char* text, size_t max_separator_size) {
    const size_t offset = text - rest.data();
    if (offset >= rest.size()) return false;
    const std::string_view gap = rest.substr(0, offset);
    rest.remove_prefix(offset + strlen(text));
    return gap.find_first_not_of(" \t", max_separator_size) == std::string_view::npos;
  };
  if (!skip_string(line.method, 0) || !skip_string(line.target, 1)) return false;
  // The query is ignored. An empty one leaves a second separator.
  const std::vector<Header> query = list_headers(connection, MHD_GET_ARGUMENT_KIND);
  if (!query.empty() && query.front().name == rest.data() + 1) {
    rest.remove_prefix(line.version - rest.data());
  }
  if (!skip_string(line.version, 2)) return false;
  const bool has_carriage_returns = rest.starts_with(std::string_view("\0\0", 2));
  for (const Header& header : list_headers(connection)) {
    if (!skip_string(header.name, 2) || !skip_string(header.value, 1)) return false;
  }
  return rest.size() == 2 || (rest.size() == 4 && has_carriage_returns && rest[1] == '\0');
}

}  // namespace

std::optional<std::string_view> find_header(MHD_Connection* connection, const char* name) {
  const char* value = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, name);
  if (value == nullptr) return std::nullopt;
  return std::string_view(value, std::string_view(value).find_last_not_of(" \t") + 1);
}

Result<void> check_framing(MHD_Connection* connection, const RequestLine& line) {
  if (MHD_VERSION < 0x01000000 && !is_head_parsed_completely(connection, line)) {
    return make_error(kAmbiguousFraming,
                      "the request has a NUL, mixed line ends, a header without a name, or a "
                      "header that continues on a second line");
  }
  std::array<bool, kUniqueNames.size()> is_present{};
  for (const Header& header : list_headers(connection)) {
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

bool consume_prefix_ignoring_case(std::string_view& text, std::string_view prefix) {
  if (text.size() < prefix.size() || strncasecmp(text.data(), prefix.data(), prefix.size()) != 0)
    return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::string format_entity_tag(std::string_view version_tag) {
  return fmt::format("{}{}\"", kEntityTagPrefix, version_tag);
}

bool matches_entity_tag(std::string_view list, std::string_view entity_tag, bool allows_weak_tag) {
  // A tag contains no quotation mark, so a match cannot lie inside another tag.
  for (size_t offset = list.find(entity_tag); offset != std::string_view::npos;
       offset = list.find(entity_tag, offset + 1)) {
    if (allows_weak_tag || !list.substr(0, offset).ends_with("W/")) return true;
  }
  return list == "*";
}

Result<PublishCondition> parse_change_preconditions(MHD_Connection* connection) {
  for (const char* name : {MHD_HTTP_HEADER_IF_UNMODIFIED_SINCE, MHD_HTTP_HEADER_IF}) {
    if (find_header(connection, name))
      return make_error(EINVAL, "a change with the header {} is not supported", name);
  }
  const auto required_tags = find_header(connection, MHD_HTTP_HEADER_IF_MATCH);
  const auto excluded_tags = find_header(connection, MHD_HTTP_HEADER_IF_NONE_MATCH);
  for (const auto& tags : {required_tags, excluded_tags}) {
    if (tags && tags->find(kEntityTagPrefix) != std::string_view::npos)
      return make_error(EINVAL, "the precondition of a change cannot name an object's ETag");
  }
  return PublishCondition{
      .allows_existing = required_tags.value_or("*") == "*" && excluded_tags != "*",
      .allows_missing = !required_tags};
}

Result<std::optional<uint64_t>> parse_upload_size(MHD_Connection* connection) {
  // Ignoring one of these would store other bytes than the client means.
  for (const char* name : {MHD_HTTP_HEADER_CONTENT_RANGE, MHD_HTTP_HEADER_CONTENT_ENCODING}) {
    std::string_view value = find_header(connection, name).value_or("identity");
    if (!consume_prefix_ignoring_case(value, "identity") || !value.empty()) {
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
