#include "common/thread/task_runner.h"

namespace poolfs {
namespace {

constexpr std::chrono::seconds kIdleTimeout{1};

}  // namespace

Result<void> TaskRunner::reserve_threads(size_t thread_count) {
  const std::scoped_lock lock(mutex_);
  reserved_count_ = thread_count;
  while (thread_count_ < reserved_count_) TRY(add_thread());
  return {};
}

void TaskRunner::post_task(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (sleeping_threads_.empty()) return add_thread_if_needed();
  sleeping_threads_.back()->notify_one();
  sleeping_threads_.pop_back();
}

void TaskRunner::stop_threads(const std::function<void()>& wake_threads) {
  threads_.stop_threads([&] {
    wake_threads();
    const std::scoped_lock lock(mutex_);
    for (std::condition_variable* task_added : sleeping_threads_) task_added->notify_one();
  });
}

Result<void> TaskRunner::add_thread() {
  TRY(threads_.spawn_thread(thread_name_, [this] { run_tasks(); }));
  ++thread_count_;
  return {};
}

void TaskRunner::add_thread_if_needed() {
  const bool needs_thread =
      thread_count_ < std::min(busy_count_ + tasks_.size(), max_thread_count_);
  threads_.set_exhausted(needs_thread && !add_thread());
}

void TaskRunner::run_tasks() {
  std::condition_variable task_added;
  std::unique_lock lock(mutex_);
  while (!threads_.is_stopping()) {
    if (tasks_.empty()) {
      sleeping_threads_.push_back(&task_added);
      const bool has_timed_out = task_added.wait_for(lock, kIdleTimeout) == std::cv_status::timeout;
      std::erase(sleeping_threads_, &task_added);
      if (has_timed_out && tasks_.empty() && thread_count_ > reserved_count_) break;
      continue;
    }
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    ++busy_count_;
    add_thread_if_needed();
    lock.unlock();
    std::exchange(task, {})();
    lock.lock();
    --busy_count_;
  }
  --thread_count_;
}

}  // namespace poolfs
