// libc's realpath() calls readlink() for each component without interception. GCC uses it for every
// candidate of a system header.
#include <fcntl.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/mounts/location.h"
#include "frontend/run/preload/text.h"

namespace poolfs::preload {
namespace {

// After ENOENT, `relative_path` ends with its first missing name.
int find_missing_name(const PathLocation& location, std::string_view& relative_path) {
  run::Path path = location.get_path();
  relative_path = path.text;
  const int result = location.get_client().check_link_free_path(path);
  for (int parent_result = result; parent_result != 0;) {
    if (parent_result != -ENOENT) return kFallback;
    relative_path = path.text;
    const size_t length = path.text.rfind('/');
    if (length == std::string_view::npos) break;
    path.text = {path.text.data(), length};
    parent_result = location.get_client().check_link_free_path(path);
  }
  return result;
}

}  // namespace

// Serves an absolute path without symbolic links.
Outcome emulate_realpath(const char* path, char* output, size_t output_size) {
  PathLocation location(AT_FDCWD, path);
  if (output_size < PATH_MAX || !location.is_candidate() || path[0] != '/') return std::nullopt;
  std::string_view relative_path;
  const Outcome outcome = location.emulate_call(
      [&](const Scope&) { return find_missing_name(location, relative_path); });
  if (!outcome) return std::nullopt;

  std::array<char, PATH_MAX> resolved;
  size_t length = 0;
  for (std::string_view text(path, relative_path.end()); !text.empty();) {
    const std::string_view name = take_name(text);
    if (name == "..") {
      length = std::string_view(resolved.data(), length).rfind('/');
    } else if (name != ".") {
      resolved[length++] = '/';
      length += name.copy(&resolved[length], name.size());
    }
    resolved[length] = '\0';
    // A link can have replaced a renamed ancestor of the mount point.
    if (char target = 0; name.begin() < relative_path.begin() &&
                         call_kernel(SYS_readlink, resolved.data(), &target, 1) >= 0) {
      return std::nullopt;
    }
  }
  if (output != nullptr) memcpy(output, resolved.data(), length + 1);
  if (*outcome < 0) return 0;
  return Argument(output != nullptr ? output : strdup(resolved.data())).bits;
}

}  // namespace poolfs::preload
