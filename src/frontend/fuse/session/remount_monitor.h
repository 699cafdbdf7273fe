#pragma once

#include <sys/types.h>

#include <mutex>

#include "poolfs/file_system.h"

namespace poolfs::fuse {

// Makes the whole host follow `mount -o remount,ro` and `rw`, for which the kernel sends no
// request. Thread-safe.
class RemountMonitor {
 public:
  RemountMonitor(FileSystem& file_system, dev_t device_number);

  // Reads the mount table, for which poll() reports no remount from another mount namespace.
  void apply_mount_mode();

 private:
  FileSystem& file_system_;
  const dev_t device_number_;
  std::mutex mutex_;
};

}  // namespace poolfs::fuse
