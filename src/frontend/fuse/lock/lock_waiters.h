#pragma once

#include <map>

#include "common/thread/task_runner.h"
#include "fs/lock/lock_queue.h"

namespace poolfs::fuse {

// The requests of a mount that wait for locks, in one LockQueue for each inode. Thread-safe.
//
// One thread schedules all queues, and never waits for the pool or the kernel, so that it can
// always end an interrupted wait. A few others run the transactions and the polls.
class LockWaiters {
 public:
  // Receives success, EINTR or another error. It may block only after a success.
  using Completion = std::function<void(const Result<void>&)>;

  LockWaiters();

  bool has_waiters(InodeNumber inode);
  // `file` must stay open until `complete` is called, on another thread.
  void add_waiter(File& file, const FileLock& lock, const std::stop_token& stop_token,
                  Completion complete);
  // Polls the queue of `inode` at once, after this host has changed its locks.
  void wake_waiters(InodeNumber inode);

 private:
  using Clock = std::chrono::steady_clock;

  struct Waiter {
    File& file;
    FileLock lock;
    Completion complete;
    // Its destructor waits for a callback that takes `mutex_`.
    std::optional<std::stop_callback<std::function<void()>>> stop_callback{};
  };
  using WaiterMap = std::map<uint64_t, std::shared_ptr<Waiter>>;

  struct InodeQueue {
    explicit InodeQueue(const File& file) : locks(file) {}

    LockQueue locks;  // Belongs to the task while `task_stop_source` is set.
    WaiterMap waiters;
    uint64_t last_queued_id = 0;  // Later waiters are not in `locks` yet.
    bool has_task = false;
    std::optional<std::stop_source> task_stop_source;
    bool is_woken = false;
    Clock::time_point poll_time{};
    std::vector<uint64_t> interrupted_ids;
    Clock::time_point interrupt_time{};  // Of the first of `interrupted_ids`.
  };

  void interrupt_waiter(InodeNumber inode, uint64_t id);
  void run_scheduler(const std::stop_token& stop_token);
  // Returns the time of the next call.
  Clock::time_point schedule_tasks(WaiterMap& interrupted_waiters);
  void post_task(const std::vector<InodeQueue*>& queues, bool is_poll);
  void run_task(const std::vector<InodeQueue*>& queues, bool is_poll);
  void wake_scheduler();

  std::mutex mutex_;
  std::condition_variable_any state_changed_;
  bool has_state_changed_ = false;
  std::unordered_map<InodeNumber, InodeQueue> queues_;
  uint64_t last_id_ = 0;
  TaskRunner tasks_;
  std::jthread scheduler_thread_;
};

}  // namespace poolfs::fuse
