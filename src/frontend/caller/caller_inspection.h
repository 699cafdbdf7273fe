// Timeouts for reading another process.
//
// Its memory and most of its files in /proc are behind its mmap_lock and exec_update_lock. It can
// hold those while it waits for any file system, this one included, and only SIGKILL ends a wait
// for them. So every read that can meet such a holder runs in an Inspection.
#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <stop_token>

#include "common/result.h"

namespace poolfs {

// munmap() holds mmap_lock for a whole write-back, which must not fail the process's other calls.
inline constexpr std::chrono::seconds kAddressSpaceTimeout{30};

// Fails if /proc is of another PID namespace, in which a request's thread ID names another process.
Result<void> prepare_caller_inspection();

// A function that runs on an UnsharedFilesThread, whose rules apply to it. Copies refer to the same
// run.
class InspectionTask {
 public:
  // If no thread can be created, this waits up to `timeout` for an idle one.
  static Result<InspectionTask> start(std::function<void()> inspect,
                                      std::chrono::milliseconds timeout = {},
                                      const std::stop_token& stop_token = {});

  bool is_finished() const { return wait_for({}); }
  // Fails with EAGAIN once the function has slept for `timeout`, and with EINTR after a stop
  // request or an abort. It then keeps running. A wait for a CPU and a pause of the daemon do not
  // count.
  Result<void> wait_until_finished(std::chrono::milliseconds timeout,
                                   const std::stop_token& stop_token) const;

 private:
  bool wait_for(std::chrono::milliseconds duration) const {
    return finished_.wait_for(duration) == std::future_status::ready;
  }

  uint32_t inspector_id_ = 0;
  std::shared_future<void> finished_;
};

// An InspectionTask with a result.
template <typename T>
struct Inspection {
  static Result<Inspection> start(std::function<T()> inspect,
                                  std::chrono::milliseconds timeout = {},
                                  const std::stop_token& stop_token = {}) {
    const auto result = std::make_shared<T>();
    InspectionTask task = TRY(InspectionTask::start(
        [result, inspect = std::move(inspect)] { *result = inspect(); }, timeout, stop_token));
    return Inspection{std::move(task), result};
  }

  Result<T> wait_for_result(std::chrono::milliseconds timeout,
                            const std::stop_token& stop_token = {}) const {
    TRY(task.wait_until_finished(timeout, stop_token));
    return *result;
  }

  InspectionTask task;
  std::shared_ptr<const T> result;  // Valid once `task` has finished.
};

template <typename Function, typename T = std::invoke_result_t<Function>>
Result<T> run_inspection(std::chrono::milliseconds timeout, Function inspect,
                         const std::stop_token& stop_token = {}) {
  return TRY(Inspection<T>::start(std::move(inspect), timeout, stop_token))
      .wait_for_result(timeout, stop_token);
}

}  // namespace poolfs
