// The files of a connection in the FUSE control file system.
#pragma once

#include <mutex>

#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs::fuse {

// Read-ahead, write-back, asynchronous I/O and RELEASE. On a remote host, each takes a thread.
inline constexpr uint16_t kMaxBackgroundRequestCount = 16;

// Opens the file `name` for writing. Fails with ENOTCONN if the connection of `device` has ended.
Result<FileDescriptor> open_control_file(int device, dev_t device_number, std::string_view name);

// Suspends kMaxBackgroundRequestCount while many READs wait for another host. Each may be a
// readahead, and the other host may wait for a WRITE that is queued behind any number of them.
// Thread-safe.
class BackgroundLimit {
 public:
  explicit BackgroundLimit(const KernelMount& mount)
      : device_(mount.get_device()), device_number_(mount.get_device_number()) {}

  void add_waiter();
  void remove_waiter();

 private:
  // Needs `mutex_`.
  void set_limit(uint16_t request_count);

  const int device_;
  const dev_t device_number_;
  std::mutex mutex_;
  uint32_t waiter_count_ = 0;
  FileDescriptor limit_file_;
  bool has_logged_failure_ = false;
};

}  // namespace poolfs::fuse
