// Calls on paths. Invalid arguments and changes on a read-only mount go to the kernel, which knows
// the order of their errors.
#include <fcntl.h>
#include <sys/sysmacros.h>

#include <climits>
#include <cstdio>

#include "preload/descriptors.h"
#include "preload/handlers.h"
#include "preload/location.h"

namespace poolfs::preload {
namespace {

constexpr long kNanosecondsPerSecond = 1'000'000'000;

template <typename Operation>
Outcome serve_change(Location& location, Operation operation) {
  return location.serve_call([&](const Scope& scope) {
    return location.get_mount().is_read_only ? kDeclined : operation(scope);
  });
}

Outcome get_status(int directory_fd, const char* path, struct stat& status, int flags,
                   int& mount_id) {
  if ((flags & ~(AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH)) != 0) return std::nullopt;
  if ((flags & AT_EMPTY_PATH) != 0 && is_direct_descriptor(directory_fd) && read_path(path) == "") {
    return serve_fstat(directory_fd, &status);
  }
  Location location(directory_fd, path);
  return location.serve_call([&](const Scope&) {
    const bool follows_link = (flags & AT_SYMLINK_NOFOLLOW) == 0;
    const int result = location.get_client().get_status(location.get_path(), follows_link, status);
    if (result == 0) status.st_dev = location.get_mount().device;
    mount_id = location.get_mount().id;
    return result;
  });
}

statx_timestamp convert_time(const timespec& time) {
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec), {}};
}

}  // namespace

Outcome serve_stat(int directory_fd, const char* path, struct stat* status, int flags) {
  int mount_id = 0;
  return status != nullptr ? get_status(directory_fd, path, *status, flags, mount_id)
                           : std::nullopt;
}

Outcome serve_statx(int directory_fd, const char* path, int flags, unsigned mask,
                    struct statx* status) {
  if (status == nullptr || (mask & ~(STATX_BASIC_STATS | STATX_BTIME)) != 0) return std::nullopt;
  struct stat basic {};
  int mount_id = -1;
  const Outcome outcome = get_status(directory_fd, path, basic, flags, mount_id);
  if (outcome != 0) return outcome;
  *status = {};
  status->stx_mask = STATX_BASIC_STATS | (mount_id >= 0 ? STATX_MNT_ID : 0);
  status->stx_mnt_id = std::max(mount_id, 0);
  status->stx_blksize = basic.st_blksize;
  status->stx_nlink = basic.st_nlink;
  status->stx_uid = basic.st_uid;
  status->stx_gid = basic.st_gid;
  status->stx_mode = basic.st_mode;
  status->stx_ino = basic.st_ino;
  status->stx_size = basic.st_size;
  status->stx_blocks = basic.st_blocks;
  status->stx_atime = convert_time(basic.st_atim);
  status->stx_ctime = convert_time(basic.st_ctim);
  status->stx_mtime = convert_time(basic.st_mtim);
  status->stx_rdev_major = major(basic.st_rdev);
  status->stx_rdev_minor = minor(basic.st_rdev);
  status->stx_dev_major = major(basic.st_dev);
  status->stx_dev_minor = minor(basic.st_dev);
  return 0;
}

// AT_EACCESS makes no difference, since the real and effective IDs of a served process are equal.
Outcome serve_access(int directory_fd, const char* path, int mask, int flags) {
  if ((mask & ~(R_OK | W_OK | X_OK)) != 0 || (flags & ~AT_EACCESS) != 0) return std::nullopt;
  Location location(directory_fd, path);
  return location.serve_call([&](const Scope&) {
    const Mount& mount = location.get_mount();
    const int refused_mask = (mount.is_read_only ? W_OK : 0) | (mount.is_no_execute ? X_OK : 0);
    if ((mask & refused_mask) != 0) return kDeclined;
    return location.get_client().check_access(location.get_path(), mask);
  });
}

Outcome serve_readlink(int directory_fd, const char* path, char* buffer, size_t size) {
  if (buffer == nullptr || size == 0 || size > INT_MAX) return std::nullopt;
  Location location(directory_fd, path);
  return location.serve_call([&](const Scope&) {
    return location.get_client().read_link(location.get_path(), {buffer, size});
  });
}

bool are_times_servable(const timespec* times) {
  const auto is_valid = [](long nanoseconds) {
    return nanoseconds == UTIME_NOW || nanoseconds == UTIME_OMIT ||
           (nanoseconds >= 0 && nanoseconds < kNanosecondsPerSecond);
  };
  return times == nullptr || (is_valid(times[0].tv_nsec) && is_valid(times[1].tv_nsec) &&
                              (times[0].tv_nsec != UTIME_OMIT || times[1].tv_nsec != UTIME_OMIT));
}

Outcome serve_utimensat(int directory_fd, const char* path, const timespec* times, int flags) {
  if ((flags & ~AT_SYMLINK_NOFOLLOW) != 0) return std::nullopt;
  Location location(directory_fd, path);
  return serve_change(location, [&](const Scope&) {
    if (!are_times_servable(times)) return kDeclined;
    return location.get_client().set_times(location.get_path(), flags == 0, times);
  });
}

Outcome serve_utimes(const char* path, const timeval* times) {
  if (times == nullptr) return serve_utimensat(AT_FDCWD, path, nullptr, 0);
  std::array<timespec, 2> converted{};
  TIMEVAL_TO_TIMESPEC(&times[0], &converted[0]);
  TIMEVAL_TO_TIMESPEC(&times[1], &converted[1]);
  return serve_utimensat(AT_FDCWD, path, converted.data(), 0);
}

Outcome serve_utime(const char* path, const utimbuf* times) {
  if (times == nullptr) return serve_utimes(path, nullptr);
  const std::array<timeval, 2> converted = {{{times->actime, 0}, {times->modtime, 0}}};
  return serve_utimes(path, converted.data());
}

Outcome serve_mkdir(int directory_fd, const char* path, mode_t mode) {
  Location location(directory_fd, path);
  return serve_change(location, [&](const Scope&) {
    return location.get_client().make_directory(location.get_path(),
                                                mode & (ACCESSPERMS | S_ISVTX) & ~process_umask);
  });
}

Outcome serve_unlink(int directory_fd, const char* path, int flags) {
  if (flags != 0) return std::nullopt;
  Location location(directory_fd, path);
  return serve_change(location, [&](const Scope&) {
    return location.get_client().unlink_file(location.get_path());
  });
}

Outcome serve_remove(const char* path) {
  const Outcome outcome = serve_unlink(AT_FDCWD, path, 0);
  return outcome == -1 && errno == EISDIR ? std::nullopt : outcome;
}

Outcome serve_rename(int source_fd, const char* source, int target_fd, const char* target,
                     unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return std::nullopt;
  Location from(source_fd, source);
  if (!from.is_candidate()) return std::nullopt;
  Location to(target_fd, target);
  if (!to.is_candidate()) return std::nullopt;
  return serve_change(from, [&](const Scope& scope) {
    if (!to.find_start(scope) || &to.get_mount() != &from.get_mount()) return kDeclined;
    return from.get_client().rename_file(from.get_path(), to.get_path(), flags);
  });
}

}  // namespace poolfs::preload
