#include "frontend/fuse/lock/closing_tasks.h"

#include <algorithm>

#include "common/thread/abortable_wait.h"

namespace poolfs::fuse {
namespace {

constexpr std::chrono::milliseconds kPollInterval{5};

bool wait_for_result(const std::shared_future<Result<void>>& result,
                     std::chrono::milliseconds timeout) {
  return result.wait_for(timeout) == std::future_status::ready;
}

}  // namespace

ClosingTasks::TaskResult ClosingTasks::start_task(const std::function<Result<void>()>& task) {
  const auto packaged_task = std::make_shared<std::packaged_task<Result<void>()>>(
      // The result must not keep the task's handle open.
      [function = task]() mutable { return std::exchange(function, {})(); });
  TaskResult result = packaged_task->get_future();
  tasks_.post_task([packaged_task] { (*packaged_task)(); });
  return result;
}

void ClosingTasks::defer_task(const std::function<Result<void>()>& task) {
  if (!tasks_.reserve_threads(1)) {
    std::ignore = task();
    return;
  }
  const std::scoped_lock lock(mutex_);
  deferred_results_.push_back(start_task(task));
}

Result<void> ClosingTasks::run_task(const std::function<Result<void>()>& task,
                                    std::chrono::milliseconds timeout) {
  if (!tasks_.reserve_threads(1)) return task();
  const TaskResult result = start_task(task);
  for (auto wait_time = kPollInterval; !wait_for_result(result, kPollInterval);
       wait_time += kPollInterval) {
    if (wait_time < timeout && !is_stopped_or_aborted({}) &&
        std::ranges::all_of(file_system_.get_server_statuses(), &ServerStatus::is_connected)) {
      continue;
    }
    const std::scoped_lock lock(mutex_);
    deferred_results_.push_back(result);
    return {};
  }
  if (!result.get() && result.get().error().is_outage) return {};
  return result.get();
}

Result<void> ClosingTasks::wait_for_deferred_tasks(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  std::erase_if(deferred_results_,
                [](const TaskResult& result) { return wait_for_result(result, {}); });
  const std::vector<TaskResult> results = deferred_results_;
  lock.unlock();
  for (const TaskResult& result : results) {
    while (!wait_for_result(result, kPollInterval)) {
      if (is_stopped_or_aborted(stop_token)) return make_error(EINTR);
    }
  }
  return {};
}

}  // namespace poolfs::fuse
