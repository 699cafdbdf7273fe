// libc's realpath() calls readlink() for each component without interception. GCC uses it for every
// candidate of a system header.
#include <fcntl.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "preload/handlers.h"
#include "preload/location.h"
#include "preload/text.h"

namespace poolfs::preload {

// Serves an absolute path without symbolic links.
Outcome serve_realpath(const char* path, char* output, size_t output_size) {
  if (output_size < PATH_MAX || !Location(AT_FDCWD, path).is_candidate() || path[0] != '/') {
    return std::nullopt;
  }
  std::array<char, PATH_MAX> resolved;
  size_t length = 0;
  int error = 0;
  std::string_view text = path;
  bool requires_directory = text.ends_with('/');
  while (!text.empty() && error == 0) {
    const std::string_view name = take_field(text, '/');
    if (name == "." || name == "..") {
      requires_directory = true;
      if (name == ".." && length > 0) length = std::string_view(resolved.data(), length).rfind('/');
    } else if (!name.empty()) {
      resolved[length] = '/';
      *std::ranges::copy(name, &resolved[length + 1]).out = '\0';
      length += name.size() + 1;
      if (char target = 0; readlink(resolved.data(), &target, 1) >= 0) return std::nullopt;
      if (errno != EINVAL) error = errno;
    }
  }
  // The loop has not checked that ".", ".." or a final slash follows a searchable directory.
  if (length == 0 || (requires_directory && (access(path, F_OK) == 0 ? 0 : errno) != error)) {
    return std::nullopt;
  }
  resolved[length] = '\0';
  if (output != nullptr && (error == 0 || error == ENOENT || error == EACCES)) {
    memcpy(output, resolved.data(), length + 1);
  }
  if (error == 0) return Argument(output != nullptr ? output : strdup(resolved.data())).bits;
  errno = error;
  return 0;
}

}  // namespace poolfs::preload
