// See journal/cache/http-event-loop.md.
#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "common/os/file_descriptor.h"
#include "common/thread/thread_group.h"

namespace poolfs::http {

size_t count_usable_cpus();

// Threads that share one epoll instance, and whose handler may block. Thread-safe.
//
// Invariants:
// 1. A thread takes one event at a time, so no event is queued behind a particular thread.
// 2. The last polling thread that takes an event starts another, up to `concurrency` threads.
// 3. Beyond that it starts the watchdog, which adds threads after kStallInterval without a poll.
// 4. An idle loop has one thread.
// 5. A thread in run_dedicated_task() does not count, and at least one other thread exists.
// 6. At most about one thread more than there are CPUs polls, and the others are parked. Otherwise
//    each packet for a saturated CPU would wake another thread, whose caches are cold.
class EventLoop {
 public:
  using Clock = std::chrono::steady_clock;

  struct Options {
    const char* thread_name;
    size_t concurrency;
    std::function<void(void* source, uint32_t events)> handle_event;
    std::function<void()> handle_tick;  // Runs about once a second.
  };

  explicit EventLoop(Options options) : options_(std::move(options)) {}

  Result<void> start_threads();
  void stop_threads();
  // See epoll_ctl(2). The handler gets `source`.
  Result<void> control_descriptor(int operation, int descriptor, uint32_t events, void* source);
  // A handler may call this to keep its thread for any time. Does not run `task` if the loop would
  // be left without a thread, or if `concurrency` is 1.
  void run_dedicated_task(const std::function<void()>& task);

 private:
  static constexpr std::chrono::milliseconds kStallInterval{2};
  static constexpr std::chrono::milliseconds kTickInterval{1000};
  static constexpr size_t kMaxAddedThreadCount = 32;  // For each stall.

  Result<void> add_thread();
  // Returns true once add_thread() has counted this thread as polling, or false after
  // kTickInterval.
  bool park_thread();
  void run_poller();
  void replace_last_poller();
  bool try_remove_surplus_thread();
  void run_watchdog();

  const Options options_;
  const size_t max_polling_count_ = count_usable_cpus() + 1;
  FileDescriptor epoll_;
  std::mutex parking_mutex_;
  std::vector<std::condition_variable*> parked_threads_;  // The most recent is last.
  std::atomic<size_t> thread_count_ = 0;
  std::atomic<bool> has_watchdog_ = false;
  std::atomic<Clock::time_point> next_tick_time_{};
  alignas(64) std::atomic<size_t> polling_count_ = 0;  // Includes the threads that are starting.
  std::atomic<uint64_t> event_count_ = 0;
  ThreadGroup threads_;
};

}  // namespace poolfs::http
