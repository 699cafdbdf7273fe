#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "common/result.h"

namespace poolfs {

// Calls `run_task(index)` for each index below `task_count`, on up to `thread_count` threads, of
// which the caller is one. Starts no further task after the first error, and returns that error.
template <typename Task>
Result<void> run_parallel_tasks(size_t task_count, size_t thread_count, const Task& run_task) {
  std::atomic<size_t> next_index = 0;
  std::once_flag error_flag;
  Result<void> first_error;
  const auto run_tasks = [&] {
    for (size_t index = next_index++; index < task_count; index = next_index++) {
      Result<void> result = run_task(index);
      if (result) continue;
      next_index = task_count;
      std::call_once(error_flag, [&] { first_error = std::move(result); });
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(thread_count, task_count)) threads.emplace_back(run_tasks);
    run_tasks();
  }
  return first_error;
}

}  // namespace poolfs
