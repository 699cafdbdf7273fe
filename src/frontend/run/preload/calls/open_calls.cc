// Calls that create an emulated descriptor.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/descriptors.h"
#include "frontend/run/preload/mounts/location.h"

namespace poolfs::preload {
namespace {

constexpr int kKernelLargeFile = 0100000;  // glibc defines O_LARGEFILE as 0.
constexpr int kStatusFlags = O_NOFOLLOW | O_NONBLOCK;
constexpr int kEmulatedFlags = O_RDONLY | kStatusFlags | kKernelLargeFile | O_CLOEXEC | O_NOCTTY;

int open_emulated_file(const Scope& scope, const PathLocation& location, int flags) {
  EmulatedFile file{.mount = &location.get_mount(),
                    .flags = (flags & kStatusFlags) | kKernelLargeFile};
  const run::Path path = location.get_path();
  if (has_used_record_locks || path.text.size() > kMaxOpenedPathSize) return kFallback;
  std::ranges::copy(path.text, file.path.begin());
  const int result = file.get_client().open_file(path, (flags & O_NOFOLLOW) == 0, file.handle);
  if (result < 0) return result;
  const int fd = location.open_start(flags);
  // libc uses the standard streams in many ways that are not intercepted.
  if (fd <= STDERR_FILENO || fd >= kFirstPrivateFd) {
    call_kernel(SYS_close, fd);
    file.get_client().close_file(file.handle);
    return kFallback;
  }
  add_emulated_file(scope, fd, file);
  return fd;
}

}  // namespace

Outcome emulate_open(int directory_fd, const char* path, int flags) {
  if ((flags & ~kEmulatedFlags) != 0) return std::nullopt;
  PathLocation location(directory_fd, path);
  return location.emulate_call(
      [&](const Scope& scope) { return open_emulated_file(scope, location, flags); });
}

}  // namespace poolfs::preload
