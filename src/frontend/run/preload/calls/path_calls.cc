// Calls on paths. Invalid arguments go to the kernel, which knows the order of their errors.
#include <fcntl.h>

#include <climits>

#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/mounts/location.h"

namespace poolfs::preload {
namespace {

constexpr int kStatFlags = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH;
constexpr int kKernelLargeFile = 0100000;  // glibc defines O_LARGEFILE as 0.
constexpr int kOpenFlags = O_NOFOLLOW | O_NONBLOCK | kKernelLargeFile | O_CLOEXEC | O_NOCTTY;

// For a call whose success only the kernel can provide.
Outcome emulate_miss(int directory_fd, const char* path, bool follows_link) {
  PathLocation location(directory_fd, path);
  return location.emulate_call([&](const Scope&) {
    return location.get_client().check_absence(location.get_path(), follows_link);
  });
}

}  // namespace

Outcome emulate_open(int directory_fd, const char* path, int flags) {
  if ((flags & ~kOpenFlags) != O_RDONLY) return std::nullopt;
  return emulate_miss(directory_fd, path, (flags & O_NOFOLLOW) == 0);
}

Outcome emulate_fopen(const char* path, const char* mode) {
  const std::string_view text = mode;
  const bool is_read_mode =
      text.starts_with('r') && text.find_first_not_of("ebt", 1) == std::string_view::npos;
  return is_read_mode && emulate_miss(AT_FDCWD, path, true) ? Outcome(0) : std::nullopt;
}

Outcome emulate_stat(int directory_fd, const char* path, struct stat* status, int flags) {
  if (status == nullptr || (flags & ~kStatFlags) != 0) return std::nullopt;
  PathLocation location(directory_fd, path);
  return location.emulate_call([&](const Scope&) {
    const bool follows_link = (flags & AT_SYMLINK_NOFOLLOW) == 0;
    const int result = location.get_client().get_status(location.get_path(), follows_link, *status);
    if (result == 0) status->st_dev = location.get_mount().device;
    return result;
  });
}

// The fields and attributes of a result depend on the kernel's version.
Outcome emulate_statx(int directory_fd, const char* path, int flags, unsigned mask) {
  if ((mask & ~(STATX_BASIC_STATS | STATX_BTIME)) != 0 || (flags & ~kStatFlags) != 0) {
    return std::nullopt;
  }
  return emulate_miss(directory_fd, path, (flags & AT_SYMLINK_NOFOLLOW) == 0);
}

// AT_EACCESS makes no difference, since the real and effective IDs of a served process are equal.
Outcome emulate_access(int directory_fd, const char* path, int mask, int flags) {
  if ((mask & ~(R_OK | W_OK | X_OK)) != 0 || (flags & ~AT_EACCESS) != 0) return std::nullopt;
  PathLocation location(directory_fd, path);
  return location.emulate_call([&](const Scope&) {
    const Mount& mount = location.get_mount();
    const int refused_mask = (mount.is_read_only ? W_OK : 0) | (mount.is_no_execute ? X_OK : 0);
    if ((mask & refused_mask) != 0) return kFallback;
    return location.get_client().check_access(location.get_path(), mask);
  });
}

Outcome emulate_readlink(int directory_fd, const char* path, char* buffer, size_t size) {
  if (buffer == nullptr || size == 0 || size > INT_MAX) return std::nullopt;
  PathLocation location(directory_fd, path);
  return location.emulate_call([&](const Scope&) {
    return location.get_client().read_link(location.get_path(), {buffer, size});
  });
}

}  // namespace poolfs::preload
