#include "fs/cache_store/object_path.h"

#include <climits>

namespace poolfs {

Result<ObjectPath> ObjectPath::create(std::vector<std::string> components) {
  for (const std::string& component : components) {
    if (component.empty() || component == "." || component == ".." ||
        component.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
      return make_error(EINVAL,
                        "no path component may be empty, . or .., or contain a slash or a NUL");
    }
    if (component.size() > NAME_MAX) return make_error(ENAMETOOLONG);
  }
  if (components.size() > kMaxDepth) return make_error(ENAMETOOLONG);
  ObjectPath path;
  path.components_ = std::move(components);
  return path;
}

std::string_view ObjectPath::get_name() const {
  return components_.empty() ? "." : std::string_view(components_.back());
}

std::string ObjectPath::format_text() const {
  std::string text;
  for (const std::string& component : components_) text.append("/").append(component);
  return text;
}

}  // namespace poolfs
