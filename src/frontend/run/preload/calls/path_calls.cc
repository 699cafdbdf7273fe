// Calls on paths. Invalid arguments go to the kernel, which knows the order of their errors.
#include <fcntl.h>

#include <climits>

#include "common/os/extended_status.h"
#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/descriptors.h"
#include "frontend/run/preload/mounts/location.h"

namespace poolfs::preload {
namespace {

Outcome get_status(int directory_fd, const char* path, struct stat& status, int flags,
                   int& mount_id, timespec* birth_time = nullptr) {
  if ((flags & ~(AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH)) != 0) return std::nullopt;
  if ((flags & AT_EMPTY_PATH) != 0 && is_emulated_descriptor(directory_fd) &&
      read_path(path) == "") {
    return emulate_fstat(directory_fd, &status, birth_time);
  }
  PathLocation location(directory_fd, path);
  return location.emulate_call([&](const Scope&) {
    const bool follows_link = (flags & AT_SYMLINK_NOFOLLOW) == 0;
    const int result =
        location.get_client().get_status(location.get_path(), follows_link, status, birth_time);
    if (result == 0) status.st_dev = location.get_mount().device;
    mount_id = location.get_mount().id;
    return result;
  });
}

}  // namespace

Outcome emulate_stat(int directory_fd, const char* path, struct stat* status, int flags) {
  if (status == nullptr) return std::nullopt;
  int mount_id = 0;
  return get_status(directory_fd, path, *status, flags, mount_id);
}

Outcome emulate_statx(int directory_fd, const char* path, int flags, unsigned mask,
                      struct statx* status) {
  if ((mask & ~(STATX_BASIC_STATS | STATX_BTIME)) != 0) return std::nullopt;
  struct stat basic {};
  int mount_id = -1;
  timespec birth_time{};
  const Outcome outcome = get_status(directory_fd, path, basic, flags, mount_id, &birth_time);
  if (outcome != 0) return outcome;
  if (const Scope scope; !run::is_buffer_writable(std::as_writable_bytes(std::span(status, 1)))) {
    return std::nullopt;
  }
  *status = make_extended_status(basic, (mask & STATX_BTIME) != 0 ? birth_time : timespec{});
  status->stx_mask |= mount_id >= 0 ? STATX_MNT_ID : 0;
  status->stx_mnt_id = std::max(mount_id, 0);
  return 0;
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

// /proc shows the new name only for a descriptor that the kernel had before the rename.
Outcome inspect_rename(int source_fd, const char* source) {
  if (has_emulated_descriptors() && PathLocation(source_fd, source).is_candidate()) {
    prepare_pass_through("*", {});
  }
  return std::nullopt;
}

}  // namespace poolfs::preload
