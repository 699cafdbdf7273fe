#pragma once

#include <array>
#include <memory>
#include <mutex>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs::fuse {

// The daemon's own exclusive flock on a directory of its mount, which keeps programs from locking
// that directory. No method waits for the pool or for a request. Thread-safe.
class ProxyLock {
 public:
  // The lock is held, or awaited, as long as any reason for it remains.
  enum class Reason { kNoPoolLock, kOutage };

  ProxyLock();
  ~ProxyLock();

  bool has_descriptor() const;
  void set_descriptor(FileDescriptor descriptor);
  // Releases the lock for all reasons.
  FileDescriptor take_descriptor();

  // Fails with EBADF without a descriptor, but records the reason. After EWOULDBLOCK, the request
  // stays in the kernel's queue, and the kernel may grant it at any time.
  Result<void> try_lock(Reason reason);
  void unlock(Reason reason);
  bool has_reason(Reason reason) const;

 private:
  class Waiter;

  void release_kernel_lock();

  mutable std::mutex mutex_;
  FileDescriptor descriptor_;
  std::unique_ptr<Waiter> waiter_;
  std::array<bool, 2> has_reason_{};
};

}  // namespace poolfs::fuse
