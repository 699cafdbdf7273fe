// Calls that create a direct descriptor.
#include <fcntl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "preload/descriptors.h"
#include "preload/handlers.h"
#include "preload/location.h"

namespace poolfs::preload {
namespace {

constexpr int kKernelLargeFile = 0100000;  // glibc defines O_LARGEFILE as 0.
constexpr int kClientFlags = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_NOFOLLOW;
constexpr int kStatusFlags = O_ACCMODE | O_NOFOLLOW | O_NONBLOCK;

bool are_flags_servable(int flags) {
  const int access_mode = flags & O_ACCMODE;
  return (flags & ~(kClientFlags | kStatusFlags | kKernelLargeFile | O_CLOEXEC | O_NOCTTY)) == 0 &&
         access_mode != O_ACCMODE &&
         (access_mode != O_RDONLY || (flags & (O_CREAT | O_TRUNC)) == 0) &&
         (flags & (O_CREAT | O_EXCL)) != O_EXCL;
}

// Another process can set the limit, so it is not cached.
bool has_file_size_limit() {
  rlimit limit{};
  call_kernel(SYS_getrlimit, RLIMIT_FSIZE, &limit);
  return limit.rlim_cur != RLIM_INFINITY;
}

// libc writes to the standard streams in many ways that are not intercepted.
int open_placeholder(const Location& location, int flags) {
  const int fd = location.open_start(flags);
  if (fd > STDERR_FILENO && fd < kFirstPrivateFd) return fd;
  call_kernel(SYS_close, fd);
  return kDeclined;
}

int open_direct_file(const Scope& scope, const Location& location, int flags, mode_t mode) {
  DirectFile file{.mount = &location.get_mount(),
                  .flags = (flags & kStatusFlags) | kKernelLargeFile};
  const direct::Path path = location.get_path();
  if (has_used_record_locks || path.text.size() >= file.path.size()) return kDeclined;
  std::ranges::copy(path.text, file.path.begin());
  const auto open_handle = [&] {
    return file.get_client().open_file(path, flags & kClientFlags, mode & ALLPERMS & ~process_umask,
                                       file.handle);
  };

  int fd = kDeclined;
  if ((flags & O_ACCMODE) == O_RDONLY) {
    // A miss needs no placeholder.
    if (const int result = open_handle(); result < 0) return result;
    fd = open_placeholder(location, flags);
    if (fd < 0) file.get_client().close_file(file.handle);
  } else if (!file.mount->is_read_only && !has_file_size_limit()) {
    // A creation cannot be repeated on the mount.
    fd = open_placeholder(location, flags);
    if (const int result = fd < 0 ? fd : open_handle(); result < 0) {
      call_kernel(SYS_close, fd);
      return result;
    }
  }
  if (fd >= 0) DescriptorLock(scope, fd).set_file(file);
  return fd;
}

}  // namespace

Outcome serve_open(int directory_fd, const char* path, int flags, mode_t mode) {
  if (!are_flags_servable(flags)) return std::nullopt;
  Location location(directory_fd, path);
  if (location.is_candidate()) pthread_testcancel();
  return location.serve_call(
      [&](const Scope& scope) { return open_direct_file(scope, location, flags, mode); });
}

// libc aborts the program if O_CREAT lacks a mode.
Outcome serve_checked_open(int directory_fd, const char* path, int flags) {
  return (flags & O_CREAT) == 0 ? serve_open(directory_fd, path, flags, 0) : std::nullopt;
}

// Tries one name. After a collision, libc tries others.
Outcome serve_mkostemps(char* pattern, int suffix_length, int flags) {
  constexpr std::string_view kVariable = "XXXXXX";
  constexpr std::string_view kLetters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  const size_t length = strlen(pattern);
  if (suffix_length < 0 || length < kVariable.size() + suffix_length) return std::nullopt;
  const std::span<char> variable(pattern + length - suffix_length - kVariable.size(),
                                 kVariable.size());
  uint64_t random = 0;
  if (!std::ranges::equal(variable, kVariable) || !Location(AT_FDCWD, pattern).is_candidate() ||
      call_kernel(SYS_getrandom, &random, sizeof random, GRND_NONBLOCK) != sizeof random) {
    return std::nullopt;
  }
  for (char& character : variable) {
    character = kLetters[random % kLetters.size()];
    random /= kLetters.size();
  }
  const Outcome outcome = serve_open(
      AT_FDCWD, pattern, (flags & ~O_ACCMODE) | O_RDWR | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  if (outcome && (*outcome >= 0 || errno != EEXIST)) return outcome;
  std::ranges::copy(kVariable, variable.begin());
  return std::nullopt;
}

}  // namespace poolfs::preload
