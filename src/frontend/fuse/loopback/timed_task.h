// Tasks on another thread, whose wait a DeadlockTimer ends.
#pragma once

#include <future>

#include "common/thread/unshared_files_thread.h"
#include "frontend/fuse/loopback/deadlock_timer.h"

namespace poolfs::fuse {

template <typename Task, typename T = std::invoke_result_t<Task>>
std::future<T> start_task(UnsharedFilesThread& thread, Task task) {
  const auto promise = std::make_shared<std::promise<T>>();
  std::future<T> result = promise->get_future();
  thread.start_task([promise, task = std::move(task)] {
    promise->set_value(task());
    return Result<void>();
  });
  return result;
}

// The task still runs after `timer` has ended the wait.
template <typename T>
Result<void> wait_for_task(const std::future<T>& result, DeadlockTimer& timer) {
  while (result.wait_for(DeadlockTimer::kInterval) != std::future_status::ready) {
    TRY(timer.check_expiry());
  }
  return {};
}

}  // namespace poolfs::fuse
