#include "daemon/propagation_barrier.h"

#include <fcntl.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <future>
#include <set>

#include "common/os/mount_info.h"
#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs {
namespace {

using Path = std::filesystem::path;

struct Propagation {
  unsigned long mount_flag = 0;  // MS_SHARED, MS_UNBINDABLE or 0.
  bool has_shared_parent = false;
};

// Moves the calling thread to its namespace's root, since a chroot may hide the parent.
Result<Propagation> read_propagation(long mount_id) {
  const FileDescriptor thread_directory(open("/proc/thread-self", O_PATH | O_CLOEXEC));
  const FileDescriptor mount_namespace(open("/proc/thread-self/ns/mnt", O_RDONLY | O_CLOEXEC));
  if (unshare(CLONE_FS) != 0 || setns(mount_namespace.get(), CLONE_NEWNS) != 0 ||
      fchdir(thread_directory.get()) != 0) {
    return make_system_error("cannot enter the root of the mount namespace");
  }
  std::ifstream lines("mountinfo");
  if (!lines) return make_system_error(kMountInfoPath);
  std::set<long> shared_ids;
  long parent_id = -1;
  unsigned long mount_flag = 0;
  for (std::string line; std::getline(lines, line);) {
    const MountInfo mount(line);
    if (mount.peer_group != 0) shared_ids.insert(mount.id);
    if (mount.id != mount_id) continue;
    parent_id = mount.parent_id;
    if (mount.peer_group != 0) mount_flag = MS_SHARED;
    if (mount.is_unbindable) mount_flag = MS_UNBINDABLE;
  }
  return Propagation{mount_flag, shared_ids.contains(parent_id)};
}

Result<FileDescriptor> insert_barrier(const Path& mount_point) {
  const FileDescriptor context(fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (context.is_valid() &&
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    FileDescriptor barrier(fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_RDONLY));
    mount_attr attributes{};
    attributes.propagation = MS_PRIVATE;
    if (barrier.is_valid() &&
        move_mount(barrier.get(), "", AT_FDCWD, mount_point.c_str(), fuse::kAttachBeneathFlags) ==
            0 &&
        mount_setattr(barrier.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) == 0) {
      return barrier;
    }
  }
  return make_system_error("cannot mount a private tmpfs beneath " + mount_point.native());
}

// Only a propagated unmount removes a mount and keeps the one on top of it. So this moves the
// calling thread to a new namespace, and unmounts that copy of the barrier.
Result<void> remove_barrier(const Path& mount_point, int barrier) {
  const char* path = mount_point.c_str();
  struct stat barrier_status {};
  if (fstat(barrier, &barrier_status) == 0 && unshare(CLONE_NEWNS) == 0) {
    struct statx status {};
    // MS_PRIVATE keeps the unmount of any submount from propagating.
    while (statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, 0, &status) == 0 &&
           mount(nullptr, path, nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
           umount2(path, MNT_DETACH) == 0) {
      if (makedev(status.stx_dev_major, status.stx_dev_minor) == barrier_status.st_dev) return {};
    }
  }
  return make_system_error("cannot unmount the tmpfs beneath " + mount_point.native());
}

}  // namespace

Result<void> run_without_propagation(const Path& mount_point, long mount_id,
                                     const std::function<Result<void>()>& replace_mount) {
  const Propagation propagation =
      TRY(std::async(std::launch::async, read_propagation, mount_id).get());
  const FileDescriptor barrier =
      propagation.has_shared_parent ? TRY(insert_barrier(mount_point)) : FileDescriptor();
  Result<void> result = replace_mount();
  // Later errors are only logged, since a failure would end the only daemon of the mount point.
  // The new mount is private, since its parent is.
  if (result && propagation.mount_flag != 0 &&
      mount(nullptr, mount_point.c_str(), nullptr, propagation.mount_flag, nullptr) != 0) {
    spdlog::error(describe_error(
        make_system_error("cannot set the propagation of " + mount_point.native()).value()));
  }
  if (!barrier.is_valid()) return result;
  const Result<void> removal =
      std::async(std::launch::async, remove_barrier, mount_point, barrier.get()).get();
  if (!removal) spdlog::error(describe_error(removal.error()));
  return result;
}

}  // namespace poolfs
