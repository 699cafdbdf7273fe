#pragma once

#include <sys/types.h>

#include <mutex>

#include "common/os/file_descriptor.h"
#include "poolfs/file_system.h"

namespace poolfs::fuse {

// Makes the whole host follow `mount -o remount,ro` and `rw`, for which the kernel sends no
// request. Thread-safe.
class RemountMonitor {
 public:
  RemountMonitor(FileSystem& file_system, dev_t device_number);

  // Takes one system call unless the mount table has changed.
  void apply_mount_mode();

 private:
  FileSystem& file_system_;
  const dev_t device_number_;
  const FileDescriptor mount_table_;
  std::mutex mutex_;
};

}  // namespace poolfs::fuse
