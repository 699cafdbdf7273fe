// The running daemon that `poolfs mount --replace` takes a mount point from. No state is
// transferred: it stays a host of the pool, and serves its bind mounts until the last one ends
// (journal/mount/daemon-replacement.md).
//
// 1. The path leads to one of the two mounts at every instant, and each listening socket stays
//    open.
// 2. The path changes only while no program uses the old mount through it. Otherwise a program
//    would be on two hosts at once, and get EXDEV from a rename, or wait for its own lock.
#pragma once

#include "common/os/child_process.h"
#include "frontend/fuse/session/kernel_mount.h"
#include "poolfs/admin.h"
#include "poolfs/file_system.h"

namespace poolfs {

class Predecessor {
 public:
  // Changes nothing for any program. open_listener() then returns that daemon's sockets. Fails if
  // it does not answer within `timeout`.
  static Result<Predecessor> claim_mount(const std::filesystem::path& mount_point,
                                         std::chrono::milliseconds timeout);

  const std::filesystem::path& get_mount_point() const { return mount_point_; }
  long get_mount_id() const { return mount_id_; }
  // `status` is that of the pool which `file_system` has joined.
  Result<void> check_same_pool(const FileSystem& file_system, const PoolStatus& status,
                               const std::string& pool_location) const;
  // Adds the old mount's ro, noexec and nosymfollow to `options`.
  void add_restrictions(fuse::KernelMountOptions& options) const;
  // Fails if a remount has changed them since claim_mount().
  Result<void> check_restrictions_unchanged() const;
  // Fails after `timeout` or a termination signal.
  Result<void> wait_until_unused(std::chrono::milliseconds timeout) const;
  // The new mount is beneath the old one, which cannot be undone. So if a program has begun to use
  // the old one since wait_until_unused(), that is detached after `timeout` or a termination
  // signal, and its daemon goes on serving the program.
  Result<void> retire_daemon(std::chrono::milliseconds timeout) const;

 private:
  struct Restrictions {
    bool is_superblock_read_only = false;
    bool is_read_only = false;
    bool is_no_execute = false;
    bool is_no_symlink_follow = false;

    bool operator==(const Restrictions&) const = default;
  };

  Result<Restrictions> read_restrictions() const;
  bool is_mounted() const { return fuse::read_device_number(mount_point_) == device_number_; }

  std::filesystem::path mount_point_;
  dev_t device_number_ = 0;
  long mount_id_ = 0;
  uint64_t pool_id_ = 0;
  pid_t pid_ = 0;
  Restrictions restrictions_;
  ProcessHandle process_;
  FileDescriptor termination_event_;
};

}  // namespace poolfs
