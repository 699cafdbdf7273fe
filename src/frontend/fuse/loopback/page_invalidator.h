#pragma once

#include <atomic>
#include <mutex>

#include "common/thread/unshared_files_thread.h"
#include "frontend/fuse/loopback/deadlock_timer.h"
#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs::fuse {

// Has the kernel write back and drop cached pages. Thread-safe.
//
// The notification waits for READ and WRITE replies while it holds /dev/fuse open, so it would
// outlive a killed daemon, and hang the mount. A watchdog process, started with the first
// notification, aborts the connection when the daemon's other threads are gone.
class PageInvalidator {
 public:
  // Counts the invalidations of one file that have not ended. They can outlive their requests.
  using Counter = std::shared_ptr<std::atomic<uint32_t>>;

  explicit PageInvalidator(const KernelMount& mount);
  PageInvalidator(const PageInvalidator&) = delete;
  PageInvalidator& operator=(const PageInvalidator&) = delete;
  ~PageInvalidator();

  void start_invalidation(uint64_t node_id, uint64_t offset, uint64_t size, const Counter& counter);
  // For a READ that keeps the page at `offset` locked for an unbounded time, and reads its content
  // after the second call. Meanwhile, start_invalidation() omits that page.
  void add_waiting_page(uint64_t node_id, uint64_t offset);
  void remove_waiting_page(uint64_t node_id, uint64_t offset);
  // True if a truncation of the pages at `size` would wait for such a READ.
  bool has_waiting_page(uint64_t node_id, uint64_t size) const;
  // Raises the size that the kernel caches to `size`. Returns once `is_extended` is true, or the
  // notification has ended. Nothing else ends the wait, since a late extension could undo a
  // truncation. Has no effect if no thread is available. The last unmount would wait
  // uninterruptibly for the notification, so its thread keeps the descriptor of `open_mount`.
  void extend_cached_size(uint64_t node_id, uint64_t size,
                          const std::function<Result<FileDescriptor>()>& open_mount,
                          const std::function<bool()>& is_extended);
  // Waits for the invalidations of all files that have been started.
  Result<void> wait_for_invalidations(const std::stop_token& stop_token,
                                      std::optional<std::chrono::milliseconds> timeout);
  // Waits for no other invalidation than an earlier one of this function.
  Result<void> invalidate_for_handover(uint64_t node_id, uint64_t offset, uint64_t size,
                                       DeadlockTimer& timer);
  // Drops a directory entry, if the kernel has it, and waits for that.
  Result<void> invalidate_name(uint64_t parent_id, const std::string& name,
                               const std::stop_token& stop_token);

 private:
  class RangeInvalidator;

  void ensure_watchdog();
  Result<void> start_watchdog();

  const int device_;
  const dev_t device_number_;
  const std::shared_ptr<RangeInvalidator> range_invalidator_;
  UnsharedFilesThread thread_;
  UnsharedFilesThread handover_thread_;
  const Counter extension_count_ = std::make_shared<std::atomic<uint32_t>>();
  std::once_flag watchdog_start_;
  pid_t watchdog_pid_ = 0;
  FileDescriptor watchdog_input_;
};

}  // namespace poolfs::fuse
