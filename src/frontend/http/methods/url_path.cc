#include "frontend/http/methods/url_path.h"

#include <climits>

#include "common/text.h"
#include "frontend/http/methods/headers.h"

namespace poolfs::http {
namespace {

// A percent sign without two hexadecimal digits stands for itself.
std::string decode_percent_encoding(std::string_view text) {
  std::string result;
  for (size_t offset = 0; (offset = text.find('%')) != std::string_view::npos;) {
    const std::string_view digits = text.substr(offset + 1, 2);
    const unsigned value = digits.size() == 2 ? parse_integer<unsigned>(digits, 16) : UINT_MAX;
    result.append(text.substr(0, offset))
        .push_back(value == UINT_MAX ? '%' : static_cast<char>(value));
    text.remove_prefix(offset + (value == UINT_MAX ? 1 : 3));
  }
  result.append(text);
  return result;
}

}  // namespace

std::string_view get_target_path(std::string_view target) {
  if (!consume_prefix_ignoring_case(target, "http://") &&
      !consume_prefix_ignoring_case(target, "https://"))
    return target;
  const size_t offset = target.find('/');
  return offset == std::string_view::npos ? "/" : target.substr(offset);
}

Result<ObjectPath> parse_url_path(std::string_view target) {
  if (!target.starts_with('/')) return make_error(EINVAL, "the path must start with a slash");
  if (target.size() >= PATH_MAX) return make_error(ENAMETOOLONG);
  std::vector<std::string> components;
  components.reserve(std::ranges::count(target, '/'));
  // Splitting precedes decoding, so that %2F separates nothing.
  for (auto name = take_name(target); !name.empty(); name = take_name(target))
    components.push_back(decode_percent_encoding(name));
  return ObjectPath::create(std::move(components));
}

std::string_view find_query_value(std::string_view query, std::string_view name) {
  while (!query.empty()) {
    std::string_view parameter = take_field(query, '&');
    if (take_field(parameter, '=') == name) return parameter;
  }
  return {};
}

std::string encode_url_path(const ObjectPath& path) {
  std::string text;
  for (const unsigned char byte : path.format_text()) {
    const bool is_plain =
        std::isalnum(byte) != 0 || std::string_view("/-._~").find(byte) != std::string_view::npos;
    text += is_plain ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return text;
}

}  // namespace poolfs::http
