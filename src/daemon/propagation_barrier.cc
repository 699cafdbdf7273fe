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
  bool is_shared = false;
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
  for (std::string line; std::getline(lines, line);) {
    const MountInfo mount(line);
    if (mount.peer_group != 0) shared_ids.insert(mount.id);
    if (mount.id == mount_id) parent_id = mount.parent_id;
  }
  return Propagation{shared_ids.contains(mount_id), shared_ids.contains(parent_id)};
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
  if (!propagation.has_shared_parent) return replace_mount();
  const FileDescriptor barrier = TRY(insert_barrier(mount_point));
  Result<void> result = replace_mount();
  // Later errors are only logged, since a failure would end the only daemon of the mount point.
  // On the barrier, the new mount is private.
  if (result && propagation.is_shared &&
      mount(nullptr, mount_point.c_str(), nullptr, MS_SHARED, nullptr) != 0) {
    spdlog::error(describe_error(
        make_system_error("cannot set MS_SHARED on " + mount_point.native()).value()));
  }
  const Result<void> removal =
      std::async(std::launch::async, remove_barrier, mount_point, barrier.get()).get();
  if (!removal) spdlog::error(describe_error(removal.error()));
  return result;
}

}  // namespace poolfs
