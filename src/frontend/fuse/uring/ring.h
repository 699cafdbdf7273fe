#pragma once

#include <liburing.h>

#include <memory>
#include <optional>

#include "common/os/mapped_memory.h"
#include "frontend/fuse/uring/ring_entry.h"

namespace poolfs::fuse {

// An io_uring instance. Any thread may create it, and the thread that enables it is its only user.
// The kernel touches the buffers of its entries only during that thread's calls.
class Ring {
 public:
  struct Completion {
    RingEntry* entry;  // Null for queue_poll().
    // Success if `entry` has a request. ENOTCONN or ECONNABORTED when the connection ends.
    Result<void> result;
  };

  static Result<std::unique_ptr<Ring>> create(int device);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { close(ring_.ring_fd); }

  Result<void> enable_for_thread();
  // The next submission registers `entry` or commits its reply, and fetches a request.
  void queue_entry(RingEntry& entry);
  // Completes once, when `descriptor` is readable.
  void queue_poll(int descriptor);
  Result<void> submit_entry(RingEntry& entry);
  // Fails if the kernel has refused to register `entry`, which it does during the submission.
  Result<void> check_registration(const RingEntry& entry) const;
  // Submits, and waits. Returns nothing after a signal.
  Result<std::optional<Completion>> wait_for_completion();
  // True if no submitted entry holds a reply or a request.
  bool is_idle() const {
    return io_uring_sq_ready(&ring_) == 0 && io_uring_cq_ready(&ring_) == 0 &&
           !io_uring_cq_has_overflow(&ring_);
  }

 private:
  Ring(const io_uring& ring, int device, MappedMemory queue_memory)
      : ring_(ring), queue_memory_(std::move(queue_memory)), device_(device) {}

  io_uring ring_;
  MappedMemory queue_memory_;
  const int device_;
  pid_t thread_id_ = 0;
};

// Logs an error, unless it only reports the end of the connection.
void log_ring_failure(const Result<void>& result);

}  // namespace poolfs::fuse
