#include "frontend/caller/caller_inspection.h"

#include <sched.h>
#include <unistd.h>

#include <thread>
#include <vector>

#include "common/thread/abortable_wait.h"
#include "common/thread/unshared_files_thread.h"
#include "frontend/caller/thread_status.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kPollInterval{10};
constexpr std::chrono::milliseconds kInspectorPollInterval{1};
constexpr size_t kMaxIdleInspectorCount = 16;

// Each running inspection has a thread of its own, so that a blocked one delays no other.
class InspectorPool {
 public:
  using Inspector = std::shared_ptr<UnsharedFilesThread>;

  // Never destroyed, since an inspection can outlast main().
  static InspectorPool& get_instance() {
    static InspectorPool& pool = *new InspectorPool;
    return pool;
  }

  Result<Inspector> take_inspector() {
    std::unique_lock lock(mutex_);
    if (idle_inspectors_.empty()) {
      lock.unlock();
      return create_inspector();
    }
    Inspector inspector = std::move(idle_inspectors_.back());
    idle_inspectors_.pop_back();
    return inspector;
  }

  void return_inspector(const Inspector& inspector) {
    const std::scoped_lock lock(mutex_);
    if (idle_inspectors_.size() < kMaxIdleInspectorCount) idle_inspectors_.push_back(inspector);
  }

 private:
  static Result<Inspector> create_inspector() try {
    auto inspector = std::make_shared<UnsharedFilesThread>("fuse-inspect", -1);
    // It has inherited the affinity of its creator, which may be bound to one CPU.
    const auto reset_affinity = []() -> Result<void> {
      cpu_set_t cpus;
      if (sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0) {
        sched_setaffinity(0, sizeof(cpus), &cpus);
      }
      return {};
    };
    TRY(inspector->run_task(reset_affinity, {}));
    return inspector;
  } catch (const std::system_error& error) {
    return make_error(EAGAIN, "cannot start thread fuse-inspect: {}", error.what());
  }

  std::mutex mutex_;
  std::vector<Inspector> idle_inspectors_;
};

}  // namespace

Result<void> prepare_caller_inspection() {
  if (!is_proc_of_own_namespace()) {
    return make_error(EINVAL,
                      "/proc is not of this process's PID namespace, so the daemon cannot identify "
                      "its callers; mount a new /proc, as `unshare --mount-proc` does");
  }
  // This thread stays, for the time when no other can be created.
  TRY(InspectionTask::start([] {}));
  return {};
}

Result<InspectionTask> InspectionTask::start(std::function<void()> inspect,
                                             std::chrono::milliseconds timeout,
                                             const std::stop_token& stop_token) {
  Result<InspectorPool::Inspector> idle_inspector = InspectorPool::get_instance().take_inspector();
  for (; !idle_inspector && timeout.count() > 0; timeout -= kInspectorPollInterval) {
    if (is_stopped_or_aborted(stop_token)) return make_error(EINTR);
    std::this_thread::sleep_for(kInspectorPollInterval);
    idle_inspector = InspectorPool::get_instance().take_inspector();
  }
  const InspectorPool::Inspector inspector = TRY(std::move(idle_inspector));
  const auto finished = std::make_shared<std::promise<void>>();
  InspectionTask task;
  task.inspector_id_ = inspector->get_thread_id();
  task.finished_ = finished->get_future();
  inspector->start_task([inspector, finished, inspect = std::move(inspect)]() -> Result<void> {
    inspect();
    InspectorPool::get_instance().return_inspector(inspector);
    finished->set_value();
    return {};
  });
  return task;
}

Result<void> InspectionTask::wait_until_finished(std::chrono::milliseconds timeout,
                                                 const std::stop_token& stop_token) const {
  for (std::chrono::milliseconds sleep_time{}; !wait_for(kPollInterval);) {
    if (is_stopped_or_aborted(stop_token)) return make_error(EINTR);
    if (!is_thread_runnable(inspector_id_)) sleep_time += kPollInterval;
    if (sleep_time >= timeout && !is_finished()) {
      return make_error(EAGAIN, "the calling process was not readable for {} ms", timeout.count());
    }
  }
  return {};
}

}  // namespace poolfs
