#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "common/os/environment.h"

namespace poolfs {

// Work that a call could not finish during an outage of the memory server. Thread-safe.
//
// Invariant: a task stays in the queue until it has succeeded. So is_empty() is false, and
// run_tasks() waits, while another thread is running the last task.
template <typename... Arguments>
class DeferredTasks {
 public:
  // Must be idempotent.
  using Task = std::function<Result<void>(Arguments...)>;

  explicit DeferredTasks(Environment& environment) : environment_(environment) {}

  bool is_empty() const { return task_count_.load(std::memory_order_acquire) == 0; }

  void add_task(Task task) {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    ++task_count_;
  }

  // Runs the tasks in order, until one fails. Fails with EINTR if `is_stop_requested` returns true
  // while another thread is running them.
  Result<void> run_tasks(const std::function<bool()>& is_stop_requested, Arguments... arguments) {
    // A mutex that is held across a pool access would deadlock the simulator's fibers.
    for (auto wait = kMinWait; is_running_.exchange(true); wait = std::min(2 * wait, kMaxWait)) {
      if (is_stop_requested()) return make_error(EINTR);
      environment_.sleep_for(wait);
    }
    Result<void> result;
    while (result && !is_empty()) result = run_first_task(arguments...);
    is_running_ = false;
    return result;
  }

 private:
  static constexpr std::chrono::microseconds kMinWait{100};
  static constexpr std::chrono::microseconds kMaxWait{25'600};

  Result<void> run_first_task(Arguments... arguments) {
    std::unique_lock lock(mutex_);
    const Task& task = tasks_.front();
    lock.unlock();
    TRY(task(arguments...));
    lock.lock();
    tasks_.pop_front();
    --task_count_;
    return {};
  }

  Environment& environment_;
  std::mutex mutex_;  // Guards `tasks_`.
  std::deque<Task> tasks_;
  std::atomic<size_t> task_count_ = 0;
  std::atomic<bool> is_running_ = false;
};

}  // namespace poolfs
