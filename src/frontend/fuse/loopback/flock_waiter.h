#pragma once

#include <atomic>
#include <thread>

namespace poolfs::fuse {

// Waits for an exclusive flock in the kernel's queue, on a thread that shares the descriptor table
// of its creator. Repeated calls with LOCK_NB would lose to the programs in that queue.
class FlockWaiter {
 public:
  // `descriptor` must outlive this object. Throws std::system_error if no thread can be created.
  explicit FlockWaiter(int descriptor);
  // Leaves the queue, but keeps a lock that has been granted.
  ~FlockWaiter();

  bool is_finished() const { return is_finished_; }

 private:
  std::atomic<bool> is_finished_ = false;
  std::thread thread_;
};

}  // namespace poolfs::fuse
