#include "frontend/fuse/session/remount_monitor.h"

#include <fstream>

#include "common/os/mount_info.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {

RemountMonitor::RemountMonitor(FileSystem& file_system, dev_t device_number)
    : file_system_(file_system), device_number_(device_number) {}

void RemountMonitor::apply_mount_mode() {
  const std::scoped_lock lock(mutex_);
  std::ifstream lines(kMountInfoPath);
  for (std::string line; std::getline(lines, line);) {
    if (const MountInfo mount(line); mount.device == device_number_) {
      return MountSupport::set_read_only(file_system_, mount.is_superblock_read_only);
    }
  }
}

}  // namespace poolfs::fuse
