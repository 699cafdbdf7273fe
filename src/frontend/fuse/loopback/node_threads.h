// Threads that each run the calls for one node at a time, so that a blocked call delays no other
// node.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "frontend/fuse/loopback/loopback_mount.h"
#include "frontend/fuse/loopback/timed_task.h"

namespace poolfs::fuse {

class NodeThread {
 public:
  // The tasks share this, since they can outlive the thread's owner. Its descriptors are in the
  // thread's table, and end with that.
  struct State {
    const LoopbackMount mount;
    const int sender;  // The socket of take_file().
    int directory = -1;
    int file = -1;
    std::atomic<bool> is_busy = true;
  };

  // Returns null if no thread or no socket can be created.
  static std::unique_ptr<NodeThread> create(const LoopbackMount& mount);

  uint32_t get_thread_id() const { return thread_.get_thread_id(); }
  // Returns false if the thread is in use. A new thread is.
  bool try_acquire() { return !state_->is_busy.exchange(true); }
  // No task may be running, and the State must have no descriptor.
  void release() { state_->is_busy = false; }
  // Closes the descriptors of the state, and ends the use, after the tasks that have been started.
  std::future<bool> start_release();

  // `task` takes the State.
  template <typename Task>
  auto start_task(Task task) {
    return fuse::start_task(thread_,
                            [state = state_, task = std::move(task)] { return task(*state); });
  }
  // Runs one task, and then ends the use. The task must leave no descriptor in the State.
  template <typename Task>
  auto start_last_task(Task task) {
    return start_task([task = std::move(task)](State& state) {
      auto result = task(state);
      state.is_busy = false;
      return result;
    });
  }
  // Moves `State::file` to the caller's descriptor table. No task may be running.
  Result<FileDescriptor> take_file();

 private:
  NodeThread(const LoopbackMount& mount, int sender, FileDescriptor receiver);

  const std::shared_ptr<State> state_;
  const FileDescriptor receiver_;
  UnsharedFilesThread thread_;
};

// One use of a NodeThread.
class NodeThreadLease {
 public:
  explicit NodeThreadLease(NodeThread& thread) : thread_(thread) {}
  NodeThreadLease(const NodeThreadLease&) = delete;
  NodeThreadLease& operator=(const NodeThreadLease&) = delete;
  // Waits unless a task is still running, since a descriptor would make an `umount` fail that
  // follows the reply.
  ~NodeThreadLease();

  uint32_t get_thread_id() const { return thread_.get_thread_id(); }
  // The State must have no other descriptor than its file, and no task may follow.
  Result<FileDescriptor> take_file() {
    has_descriptors_ = false;
    return thread_.take_file();
  }

  // The task still runs after `timer` has ended the wait.
  template <typename Task, typename T = std::invoke_result_t<Task, NodeThread::State&>>
  T run_task(Task task, DeadlockTimer& timer) {
    std::future<T> result = thread_.start_task(std::move(task));
    is_task_running_ = true;
    TRY(wait_for_task(result, timer));
    is_task_running_ = false;
    return result.get();
  }

 private:
  NodeThread& thread_;
  bool is_task_running_ = false;
  bool has_descriptors_ = true;
};

// Thread-safe.
class NodeThreadPool {
 public:
  explicit NodeThreadPool(LoopbackMount mount);

  bool has_thread(uint32_t thread_id) const;
  // Returns null if all threads are busy, and no other can be created.
  NodeThread* try_acquire_thread();
  Result<NodeThread*> acquire_thread(DeadlockTimer& timer);

 private:
  const LoopbackMount mount_;
  std::array<std::unique_ptr<NodeThread>, 64> threads_;
  std::atomic<size_t> thread_count_ = 0;
  std::mutex mutex_;  // For adding a thread.
};

}  // namespace poolfs::fuse
