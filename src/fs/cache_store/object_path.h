#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace poolfs {

// A path from the root of the pool. No component is empty, "." or "..", or has a slash or a NUL.
class ObjectPath {
 public:
  // Fails with EINVAL for an invalid component, and with ENAMETOOLONG beyond the limits.
  static Result<ObjectPath> create(std::vector<std::string> components);

  const std::vector<std::string>& get_components() const { return components_; }
  // The root has the name ".", and is its own parent.
  std::string_view get_name() const;
  size_t get_parent_depth() const { return components_.empty() ? 0 : components_.size() - 1; }
  size_t get_depth() const { return components_.size(); }
  // Returns the components, each after a slash.
  std::string format_text() const;

 private:
  static constexpr size_t kMaxDepth = 256;  // The limit of FileSystem::read_file().

  std::vector<std::string> components_;
};

}  // namespace poolfs
