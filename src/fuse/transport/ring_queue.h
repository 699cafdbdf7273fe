#pragma once

#include "fuse/transport/dispatcher.h"
#include "fuse/transport/ring.h"
#include "fuse/transport/thread_group.h"

namespace poolfs::fuse {

// Serves the kernel's io_uring request queue of one CPU, from threads on that CPU.
//
// 1. Each thread has one Ring, and answers the requests that the kernel puts into it.
// 2. Before a thread runs a request that can block, it adds threads until kSpareThreadCount others
//    are not blocked. The queue so has at most that many more than ever blocked at once.
// 3. Threads do not end: the kernel fails a request that it has just assigned to an ending thread.
class RingQueue {
 public:
  RingQueue(std::unique_ptr<Ring> first_ring, int device, uint16_t cpu_index,
            Dispatcher& dispatcher, ThreadGroup& threads, BufferBudget& buffer_budget);

  // Returns once the threads have registered their entries.
  Result<void> start_threads();

 private:
  static constexpr int kSpareThreadCount = 2;

  Result<void> add_thread(const std::shared_ptr<Ring>& ring);
  // Returns true if it added any.
  Result<bool> add_threads(int min_unblocked_count);
  Result<void> serve_requests(Ring& ring);
  Reply run_request(Request& request);
  // Counts this thread as blocked. Returns false if the queue lacks its spare threads.
  bool begin_blocking(const fuse_in_header& header);
  void log_failure(const Result<void>& result) const;

  std::unique_ptr<Ring> first_ring_;
  const int device_;
  const uint16_t cpu_index_;
  Dispatcher& dispatcher_;
  ThreadGroup& threads_;
  BufferBudget& buffer_budget_;
  std::mutex growth_mutex_;
  std::atomic<int> unblocked_thread_count_ = 0;
};

}  // namespace poolfs::fuse
