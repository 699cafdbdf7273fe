// The running daemon that `poolfs mount --replace` takes a mount point from. No state is
// transferred: it stays a host of the pool, and serves its bind mounts until the last one ends
// (journal/daemon-replacement.md).
//
// 1. The path leads to one of the two mounts at every instant, and each listening socket stays
// open.
// 2. The path changes only while no program uses the old mount through it. Otherwise a program
// would
//    be on two hosts at once, and get EXDEV from a rename, or wait for its own lock.
#pragma once

#include "common/os/child_process.h"
#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs {

class Predecessor {
 public:
  // Changes nothing for any program. open_listener() then returns that daemon's sockets.
  static Result<Predecessor> claim_mount(const std::filesystem::path& mount_point);

  const std::filesystem::path& get_mount_point() const { return mount_point_; }
  // Fails after `timeout` or a termination signal.
  Result<void> wait_until_unused(std::chrono::milliseconds timeout) const;
  // The new mount is beneath the old one, which cannot be undone. So if a program has begun to use
  // the old one since wait_until_unused(), only a termination signal ends the wait for it.
  Result<void> retire_daemon() const;

 private:
  bool is_mounted() const { return fuse::read_device_number(mount_point_) == device_number_; }

  std::filesystem::path mount_point_;
  dev_t device_number_ = 0;
  ProcessHandle process_;
  FileDescriptor termination_event_;
};

}  // namespace poolfs
