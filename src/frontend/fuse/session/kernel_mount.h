#pragma once

#include <sys/mount.h>
#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <set>
#include <string>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs::fuse {

inline constexpr unsigned kAttachBeneathFlags =
    MOVE_MOUNT_F_EMPTY_PATH | 0x200;  // MOVE_MOUNT_BENEATH

struct KernelMountOptions {
  std::string source{};  // The first column of /proc/mounts.
  bool is_read_only = false;
  // Only for create_detached(): the state after `remount,bind,ro`, with a writable superblock.
  bool is_mount_point_read_only = false;
  bool is_no_execute = false;
  bool is_no_symlink_follow = false;
  bool should_allow_other = false;
  bool should_force_kernel_permissions = false;
  // Permits id-mapped bind mounts, and needs `should_allow_other`. It is off because most requests
  // then take seven more system calls, and it needs Linux 6.15 (journal/mount/id-mapped-mounts.md).
  bool should_allow_idmap = false;
  // Enables LookupShortcuts, which halve the round trips of a publish. They cost more than they
  // save unless the pool is on another machine (journal/mount/lookup-shortcuts.md).
  bool should_presume_lookups = false;
  // Mounts and unmounts through the setuid helper instead of the system calls.
  bool should_use_fusermount = geteuid() != 0;
  // Before Linux 6.18: the number of idle nodes above which the kernel must drop all unused ones.
  size_t max_idle_node_count = 65536;

  // Only the kernel's own checks protect the users of one mount from each other. Each costs a
  // GETATTR, so a mount for one user omits them (journal/mount/fuse-permissions.md).
  bool has_kernel_permissions() const {
    return should_allow_other || should_force_kernel_permissions;
  }
};

// Returns st_dev without a request to any daemon, or 0 unless `path` is the root of a pool.
dev_t read_device_number(const std::filesystem::path& path);
std::set<std::filesystem::path> list_poolfs_mounts();
// Returns the root of a further, detached mount of the file system that the /dev/fuse descriptor
// `device` serves. Needs root and Linux 5.15.
Result<FileDescriptor> open_private_mount(int device);

// Unmounts without a request to the daemon, also while files are open.
Result<void> detach_mount(const std::filesystem::path& mount_point,
                          const KernelMountOptions& options);

// Returns the absolute path of `mount_point`, after unmounting any poolfs mount on it whose daemon
// is gone. Fails if it is not a directory, or if a running daemon serves it.
Result<std::filesystem::path> prepare_mount_point(const std::filesystem::path& mount_point,
                                                  const KernelMountOptions& options);

// Returns a current path of a mount's root, which may have been moved from `original_path`.
Result<std::filesystem::path> find_mount_point(const std::filesystem::path& original_path,
                                               dev_t device_number);

// A fuse.poolfs entry of the mount table, nodev and nosuid, with its /dev/fuse descriptor.
class KernelMount {
 public:
  // `mount_point` is a result of prepare_mount_point().
  static Result<std::unique_ptr<KernelMount>> create(const std::filesystem::path& mount_point,
                                                     const KernelMountOptions& options);
  // No path leads to this mount before attach_beneath().
  static Result<std::unique_ptr<KernelMount>> create_detached(
      const std::filesystem::path& mount_point, const KernelMountOptions& options);
  static bool can_attach_beneath();
  KernelMount(const KernelMount&) = delete;
  KernelMount& operator=(const KernelMount&) = delete;
  ~KernelMount() { unmount(); }

  int get_device() const { return device_.get(); }
  const std::filesystem::path& get_mount_point() const { return mount_point_; }
  dev_t get_device_number() const { return device_number_; }
  const KernelMountOptions& get_options() const { return options_; }
  // The mount point, or a path in /proc while the mount is detached.
  std::filesystem::path get_root_path() const;
  // The mount point then leads to this mount as soon as the one on it is unmounted.
  Result<void> attach_beneath();
  // False between create_detached() and attach_beneath().
  bool was_attached() const { return was_attached_; }
  // Of the kernel's FUSE protocol. 0 before FUSE_INIT.
  uint32_t get_minor_version() const { return minor_version_; }
  void set_minor_version(uint32_t version) { minor_version_ = version; }
  // Also works while files are open. Does nothing if no path leads to this mount.
  void unmount();

 private:
  KernelMount(std::filesystem::path mount_point, KernelMountOptions options, FileDescriptor device,
              FileDescriptor detached_root = {});

  std::filesystem::path mount_point_;
  KernelMountOptions options_;
  FileDescriptor device_;
  FileDescriptor detached_root_;
  const dev_t device_number_;
  std::atomic<bool> was_attached_ = !detached_root_.is_valid();
  bool is_unmounted_ = false;
  std::atomic<uint32_t> minor_version_ = 0;
};

}  // namespace poolfs::fuse
