#pragma once

#include <sys/types.h>

#include <atomic>
#include <deque>
#include <mutex>

namespace poolfs::fuse {

// What the BufferBudget shares with the thread that uses a payload buffer.
struct alignas(64) BufferUsage {
  std::atomic<size_t> resident_size = 0;     // The touched prefix. Only the thread writes it.
  std::atomic<size_t> excess_size = 0;       // What the thread is asked to release from its end.
  std::atomic<pid_t> waiting_thread_id = 0;  // Not 0 while the buffer waits for a request.
  std::atomic<int> idle_tick_count = 0;      // Reset by each request.
};

// Limits the memory that the payload buffers of one mount retain. A mount has at least one buffer
// per CPU, and a program visits them all. Retained pages save page faults, so nothing is released
// below the limit, nor from a buffer that is in use. Thread-safe.
class BufferBudget {
 public:
  static constexpr size_t kRetainedSize = size_t{8} << 20;
  static constexpr int kMinIdleTickCount = 4;

  // The result lives as long as the budget.
  BufferUsage& add_buffer();
  // Asks the threads of the largest idle buffers to release the excess over kRetainedSize.
  void advance_tick();

 private:
  std::mutex mutex_;
  std::deque<BufferUsage> buffers_;
};

}  // namespace poolfs::fuse
