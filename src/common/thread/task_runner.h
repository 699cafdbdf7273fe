#pragma once

#include <deque>

#include "common/thread/thread_group.h"

namespace poolfs {

// Starts tasks in order, on threads that it adds on demand and that end when idle. If it cannot add
// a thread, a task waits for one of those that it has. Thread-safe.
class TaskRunner {
 public:
  TaskRunner(const char* thread_name, size_t max_thread_count)
      : thread_name_(thread_name), max_thread_count_(max_thread_count) {}
  TaskRunner(const TaskRunner&) = delete;
  TaskRunner& operator=(const TaskRunner&) = delete;
  ~TaskRunner() { stop_threads(); }

  // From now on it has at least `thread_count` threads.
  Result<void> reserve_threads(size_t thread_count);
  void post_task(std::function<void()> task);
  // Like ThreadGroup::stop_threads(). Tasks that have not started never run.
  void stop_threads(const std::function<void()>& wake_threads = [] {});

 private:
  // These two require `mutex_`.
  Result<void> add_thread();
  void add_thread_if_needed();
  void run_tasks();

  const char* const thread_name_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::deque<std::function<void()>> tasks_;
  // The last one is woken first, so that surplus threads reach their idle timeout.
  std::vector<std::condition_variable*> sleeping_threads_;
  size_t reserved_count_ = 0;
  size_t thread_count_ = 0;
  size_t busy_count_ = 0;
  ThreadGroup threads_;
};

}  // namespace poolfs
