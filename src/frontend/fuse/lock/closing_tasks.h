#pragma once

#include <future>
#include <vector>

#include "common/thread/task_runner.h"
#include "poolfs/file_system.h"

namespace poolfs::fuse {

// Runs the work of a FLUSH that may or may not be the last close() of a handle with a lock.
//
// Every exec() closes inherited descriptors, and must not wait for a server. So in an outage the
// FLUSH returns, and its task takes effect when the server is back. Thread-safe.
class ClosingTasks {
 public:
  explicit ClosingTasks(const FileSystem& file_system) : file_system_(file_system) {}

  // Returns the result of `task`, or success as soon as a server is unreachable or `timeout` has
  // passed.
  Result<void> run_task(const std::function<Result<void>()>& task,
                        std::chrono::milliseconds timeout = std::chrono::milliseconds::max());
  // Waits for `task` only if no thread can be created.
  void defer_task(const std::function<Result<void>()>& task);
  // Waits for the tasks whose request has returned, so that this host's lock requests follow them.
  Result<void> wait_for_deferred_tasks(const std::stop_token& stop_token);

 private:
  using TaskResult = std::shared_future<Result<void>>;

  static constexpr size_t kMaxThreadCount = 64;

  TaskResult start_task(const std::function<Result<void>()>& task);

  const FileSystem& file_system_;
  std::mutex mutex_;
  std::vector<TaskResult> deferred_results_;
  TaskRunner tasks_{"fuse-close", kMaxThreadCount};
};

}  // namespace poolfs::fuse
