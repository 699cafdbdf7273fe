#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "common/result.h"

namespace poolfs {

// Threads that start and end on demand. A new thread inherits its creator's CPU affinity.
class ThreadGroup {
 public:
  ThreadGroup();
  ThreadGroup(const ThreadGroup&) = delete;
  ThreadGroup& operator=(const ThreadGroup&) = delete;
  ~ThreadGroup() { stop_threads(); }

  // `name` has at most 15 characters. Fails with ENOTCONN once the group is stopping, and logs
  // other failures.
  Result<void> spawn_thread(const char* name, std::function<void()> body);
  // Each thread checks this before it waits, and after a system call fails with EINTR.
  bool is_stopping() const { return is_stopping_.load(std::memory_order_relaxed); }
  // Interrupts the threads' system calls, and calls `wake_threads`, until all have returned.
  void stop_threads(const std::function<void()>& wake_threads = [] {});
  // Makes the current system call of a thread of any group fail with EINTR.
  static void interrupt_thread(pid_t thread_id);
  // True while the group has work for one more thread, and cannot create it.
  bool is_exhausted() const { return is_exhausted_; }
  void set_exhausted(bool is_exhausted);
  // While this is true, a wait for another request of this process may be a deadlock.
  static bool is_any_group_exhausted();

 private:
  void join_finished_thread();

  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_exhausted_ = false;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point next_warning_time_{};
  std::condition_variable thread_finished_;
  std::list<std::thread> running_;
  std::thread finished_;  // Each thread that finishes joins the previous one.
};

}  // namespace poolfs
