#pragma once

#include <future>
#include <mutex>
#include <stdexcept>

#include "common/os/standard_streams.h"
#include "common/thread/unshared_files_thread.h"

namespace poolfs::fault {

// Runs the commands that restart daemons. A child process closes its copy of each descriptor of its
// parent thread, and the FLUSH of a file on a paused host waits until that host is resumed. So the
// parent is a thread that has none of the scenario's files. Must be constructed before any fault.
class RestartLauncher {
 public:
  void run_command(const std::function<void()>& command) {
    const auto task = std::make_shared<std::packaged_task<void()>>(command);
    const auto run_task = [task] { return reserve_standard_streams().map(std::ref(*task)); };
    if (const Result<void> result = thread_.run_task(run_task, {}); !result) {
      throw std::runtime_error(describe_error(result.error()));
    }
    task->get_future().get();
  }

  std::mutex& get_mutex() { return mutex_; }

 private:
  std::mutex mutex_;  // A new mount fails while the server is down.
  UnsharedFilesThread thread_{"restart", -1};
};

}  // namespace poolfs::fault
