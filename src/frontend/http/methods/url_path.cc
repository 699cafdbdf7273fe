#include "frontend/http/methods/url_path.h"

#include <microhttpd.h>

#include <climits>

#include "common/text.h"
#include "frontend/http/methods/headers.h"

namespace poolfs::http {

std::string_view get_target_path(std::string_view target) {
  if (!consume_prefix_ignoring_case(target, "http://")) return target;
  const size_t offset = target.find('/');
  return offset == std::string_view::npos ? "/" : target.substr(offset);
}

Result<ObjectPath> parse_url_path(std::string_view target) {
  if (!target.starts_with('/')) return make_error(EINVAL, "the path must start with a slash");
  if (target.size() >= PATH_MAX) return make_error(ENAMETOOLONG);
  std::vector<std::string> components;
  // Splitting precedes decoding, so that %2F separates nothing.
  for (auto name = take_name(target); !name.empty(); name = take_name(target)) {
    std::string& component = components.emplace_back(name);
    component.resize(MHD_http_unescape(component.data()));
  }
  return ObjectPath::create(std::move(components));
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
