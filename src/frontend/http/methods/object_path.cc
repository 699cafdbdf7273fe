#include "frontend/http/methods/object_path.h"

#include <microhttpd.h>

#include <climits>

#include "common/text.h"

namespace poolfs::http {

Result<ObjectPath> ObjectPath::parse(std::string_view target) {
  if (!target.starts_with('/')) return make_error(EINVAL, "the path must start with a slash");
  if (target.size() >= PATH_MAX) return make_error(ENAMETOOLONG);
  ObjectPath path;
  // Splitting precedes decoding, so that %2F separates nothing.
  for (auto name = take_name(target); !name.empty(); name = take_name(target)) {
    std::string component(name);
    component.resize(MHD_http_unescape(component.data()));
    if (component == "." || component == ".." ||
        component.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
      return make_error(EINVAL, "no path component may be . or .., or contain %2F or %00");
    }
    if (component.size() > NAME_MAX) return make_error(ENAMETOOLONG);
    path.components_.push_back(std::move(component));
  }
  if (path.components_.size() > kMaxDepth) return make_error(ENAMETOOLONG);
  return path;
}

std::string_view ObjectPath::get_name() const {
  return components_.empty() ? "." : std::string_view(components_.back());
}

std::string ObjectPath::format_text() const {
  std::string text;
  for (const std::string& component : components_) text += '/' + component;
  return text;
}

std::string ObjectPath::encode_text() const {
  std::string text;
  for (const unsigned char byte : format_text()) {
    const bool is_plain =
        std::isalnum(byte) != 0 || std::string_view("/-._~").find(byte) != std::string_view::npos;
    text += is_plain ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return text;
}

}  // namespace poolfs::http
