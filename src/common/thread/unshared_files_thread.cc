#include "common/thread/unshared_files_thread.h"

#include <linux/close_range.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "common/thread/abortable_wait.h"
#include "common/thread/thread_group.h"
#include "common/thread/thread_sanitizer.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kExhaustionPollInterval{100};
constexpr int kMaxExhaustedPollCount = 10;

struct QueuedTask {
  UnsharedFilesThread::Task task;
  std::optional<Result<void>> result{};
};

Result<void> isolate_descriptors(int kept_descriptor) {
  ignore_descriptor_races();
  if (close_range(kept_descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0 ||
      (kept_descriptor > 0 && close_range(0, kept_descriptor - 1, 0) != 0)) {
    return make_system_error("close_range");
  }
  return {};
}

}  // namespace

struct UnsharedFilesThread::Queue {
  void run_tasks(const Result<void>& isolation) {
    std::unique_lock lock(mutex);
    while (true) {
      task_added.wait(lock, [this] { return is_closed || !tasks.empty(); });
      if (is_closed) return;
      const std::shared_ptr<QueuedTask> queued = std::move(tasks.front());
      tasks.pop_front();
      lock.unlock();
      Result<void> result = isolation ? std::exchange(queued->task, {})() : isolation;
      lock.lock();
      queued->result = std::move(result);
      task_finished.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable task_added;
  std::condition_variable_any task_finished;
  std::deque<std::shared_ptr<QueuedTask>> tasks;
  bool is_closed = false;
};

UnsharedFilesThread::UnsharedFilesThread(const char* name, int kept_descriptor)
    : queue_(std::make_shared<Queue>()) {
  std::promise<uint32_t> start;
  std::future<uint32_t> thread_id = start.get_future();
  std::thread([name, kept_descriptor, queue = queue_, start = std::move(start)]() mutable {
    pthread_setname_np(pthread_self(), name);
    const Result<void> isolation = isolate_descriptors(kept_descriptor);
    start.set_value(gettid());
    queue->run_tasks(isolation);
  }).detach();
  thread_id_ = thread_id.get();
}

UnsharedFilesThread::~UnsharedFilesThread() {
  const std::scoped_lock lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->task_added.notify_one();
}

void UnsharedFilesThread::start_task(Task task) {
  const std::scoped_lock lock(queue_->mutex);
  queue_->tasks.push_back(std::make_shared<QueuedTask>(QueuedTask{std::move(task)}));
  queue_->task_added.notify_one();
}

Result<void> UnsharedFilesThread::run_task(Task task, const std::stop_token& stop_token,
                                           std::optional<std::chrono::milliseconds> timeout) {
  const auto queued = std::make_shared<QueuedTask>(QueuedTask{std::move(task)});
  const std::stop_token& abort_token = AbortScope::get_current_token();
  const std::stop_callback on_abort(abort_token, [this] {
    const std::scoped_lock lock(queue_->mutex);
    queue_->task_finished.notify_all();
  });
  const auto is_finished = [&] { return queued->result || abort_token.stop_requested(); };
  std::unique_lock lock(queue_->mutex);
  queue_->tasks.push_back(queued);
  queue_->task_added.notify_one();
  if (timeout) {
    queue_->task_finished.wait_for(lock, stop_token, *timeout, is_finished);
  } else {
    int exhausted_count = 0;
    while (
        !queue_->task_finished.wait_for(lock, stop_token, kExhaustionPollInterval, is_finished) &&
        !stop_token.stop_requested()) {
      exhausted_count = ThreadGroup::is_any_group_exhausted() ? exhausted_count + 1 : 0;
      if (exhausted_count == kMaxExhaustedPollCount) {
        return make_error(ENOMEM, "every request thread waits, and no other can be created");
      }
    }
  }
  return queued->result.value_or(make_error(is_stopped_or_aborted(stop_token) ? EINTR : ETIMEDOUT));
}

}  // namespace poolfs
