#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "common/result.h"

namespace poolfs {

// Runs, in order, system calls that wait for this daemon's own replies.
//
// No signal ends such a wait. If a killed daemon's last thread were in one and shared the
// descriptor table, /dev/fuse would stay open, and the wait would never end. So this thread has a
// table of its own, and nobody joins it. A task owns what it uses, and must not log.
class UnsharedFilesThread {
 public:
  using Task = std::function<Result<void>()>;

  // Of the process's descriptors, the thread has only `kept_descriptor`, if that is not -1.
  UnsharedFilesThread(const char* name, int kept_descriptor);
  UnsharedFilesThread(const UnsharedFilesThread&) = delete;
  UnsharedFilesThread& operator=(const UnsharedFilesThread&) = delete;
  ~UnsharedFilesThread();

  uint32_t get_thread_id() const { return thread_id_; }
  // The task still runs after `stop_token`, an abort (both EINTR) or `timeout` (ETIMEDOUT) has
  // ended the wait.
  // Without a timeout, ENOMEM ends a wait for which the transport has had no thread for a second.
  Result<void> run_task(Task task, const std::stop_token& stop_token,
                        std::optional<std::chrono::milliseconds> timeout = std::nullopt);
  // Does not wait.
  void start_task(Task task);

 private:
  struct Queue;

  std::shared_ptr<Queue> queue_;
  uint32_t thread_id_ = 0;
};

}  // namespace poolfs
