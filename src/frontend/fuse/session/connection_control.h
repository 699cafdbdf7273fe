// The files of a connection in the FUSE control file system.
#pragma once

#include <mutex>

#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs::fuse {

// Read-ahead, write-back, asynchronous I/O and RELEASE. On a remote host, each takes a thread.
inline constexpr uint16_t kMaxBackgroundRequestCount = 16;

// Opens the file `name` for writing. Fails with ENOTCONN if the connection of `device` has ended.
Result<FileDescriptor> open_control_file(int device, dev_t device_number, std::string_view name);

// For the reply to FUSE_INIT. A limit that BackgroundLimit could not raise starts at its maximum.
uint16_t choose_background_limit(const KernelMount& mount);

// Suspends kMaxBackgroundRequestCount while many requests wait for a WRITE or READ, of this host or
// another. Each may be a background request, and the other one may be queued behind any number of
// them. Thread-safe.
class BackgroundLimit {
 public:
  // The scope of such a wait.
  class Waiter {
   public:
    explicit Waiter(BackgroundLimit& limit) : limit_(limit) { limit_.add_waiter(); }
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter() { limit_.remove_waiter(); }

   private:
    BackgroundLimit& limit_;
  };

  explicit BackgroundLimit(const KernelMount& mount);

  // True if the waiters may occupy every slot even so.
  bool is_exhausted();

 private:
  void add_waiter();
  void remove_waiter();
  // Needs `mutex_`.
  void set_limit(uint16_t request_count);

  const int device_;
  const dev_t device_number_;
  const bool is_adjustable_;
  std::mutex mutex_;
  uint32_t limit_;
  uint32_t waiter_count_ = 0;
  FileDescriptor limit_file_;
  bool has_logged_failure_ = false;
};

}  // namespace poolfs::fuse
