// Runs the background work of all members of a pool: status polls, probes and the closing of idle
// sockets. One worker thread suffices while every server answers. A task that waits for a silent
// server delays the others by only a few milliseconds, since a watchdog then adds a worker.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

namespace poolfs {

// Thread-safe. It has no thread before its first task is constructed.
class TaskScheduler {
 public:
  using Clock = std::chrono::steady_clock;

  // Never runs on two threads at once.
  class Task {
   public:
    // Returns the time of the next run, if there is to be one.
    using Function = std::function<std::optional<Clock::time_point>(const std::stop_token&)>;

    Task(std::shared_ptr<TaskScheduler> scheduler, Function function);
    Task(const Task&) = delete;
    Task& operator=(const Task&) = delete;
    ~Task() { stop_and_wait(); }

    // A run begins at `time` or earlier, but not before the current run has ended.
    void schedule_run(Clock::time_point time = Clock::now());
    // Interrupts the current run, and waits for its end. No run follows.
    void stop_and_wait();

   private:
    friend class TaskScheduler;

    const std::shared_ptr<TaskScheduler> scheduler_;
    const Function function_;
    std::stop_source stop_source_;
    // Guarded by the scheduler's mutex. The task is queued if it has a due time and is not running.
    std::optional<Clock::time_point> due_time_;
    bool is_running_ = false;
  };

  ~TaskScheduler();

 private:
  struct Worker {
    std::jthread thread{};
    bool is_finished = false;
  };

  void run_watchdog(const std::stop_token& stop_token);
  void run_worker(Worker& worker);
  // These require `mutex_`.
  bool try_add_worker();
  void set_due_time(Task& task, std::optional<Clock::time_point> time);

  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::condition_variable run_ended_;
  std::set<std::pair<Clock::time_point, Task*>> queue_;
  size_t idle_worker_count_ = 0;
  std::list<Worker> workers_;
  std::jthread watchdog_;
};

}  // namespace poolfs
