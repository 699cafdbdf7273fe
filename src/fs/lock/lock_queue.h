// The requests of one host that wait for locks on one inode. It has no thread: its user calls
// advance_waiters() while needs_advance(), and otherwise poll_queues() after get_poll_interval().
//
// A poll compares the slot of the inode's first lock record, and the record of each host with an
// entry, whatever the number of waiters. Timeouts count the intervals between polls and not the
// clock, so that a slow network or a pause of this host makes it overtake nobody.
#pragma once

#include "fs/lock/lock_order.h"
#include "poolfs/file_system.h"

namespace poolfs {

inline constexpr std::chrono::microseconds kMinLockPollInterval{100};
inline constexpr std::chrono::microseconds kMaxLockPollInterval = 256 * kMinLockPollInterval;

// Used by one thread at a time.
class LockQueue {
 public:
  using FinishedWaiters = std::vector<std::pair<uint64_t, Result<void>>>;

  // Blocks until `lock` is set, as the only waiter of a temporary LockQueue. Fails with EINTR once
  // `stop_token` is stopped. `notify_holder` runs after each attempt that leaves it waiting.
  static Result<void> wait_for_lock(File& file, const FileLock& lock,
                                    const std::stop_token& stop_token,
                                    std::optional<LockKind> kind = {},
                                    const std::function<Result<void>()>& notify_holder = {});
  // Sets `lock` unless a holder or a waiter precedes it. Does not join the queue.
  static Result<bool> try_lock_in_order(File& file, const FileLock& lock,
                                        const std::stop_token& stop_token,
                                        std::optional<LockKind> kind = {});
  // True if a live host waits for a lock on the inode of `file`, and has not been overtaken.
  static Result<bool> has_queued_waiter(const File& file, const std::stop_token& stop_token);

  // For the inode of `file`, which the queue may outlive.
  explicit LockQueue(const File& file);

  // `file` must stay open until the waiter has finished or is removed. `kind` replaces that of
  // `lock`.
  void add_waiter(uint64_t id, File& file, const FileLock& lock, std::optional<LockKind> kind = {});
  void remove_waiter(uint64_t id);
  // Removes all waiters, and their entries in the pool at once or after an outage.
  void leave_queue(const std::stop_token& stop_token);
  // True once it has no waiter, and no entry in the pool.
  bool is_empty() const { return waiters_.empty() && !outcome_.has_queue_entries; }

  bool needs_advance() const { return needs_advance_; }
  // Removes and returns the waiters that have their lock or an error. A stop request fails only
  // those whose commit has an unknown outcome.
  FinishedWaiters advance_waiters(const std::stop_token& stop_token);

  // kMinLockPollInterval times a power of two.
  std::chrono::nanoseconds get_poll_interval() const;
  // Polls queues of one host in one batch. advance_waiters() reports any error.
  static void poll_queues(std::span<LockQueue* const> queues, const std::stop_token& stop_token);

 private:
  void fail_waiters(std::span<const WaiterState> attempted_waiters, const Error& error,
                    const std::stop_token& stop_token);
  // Returns the time since the previous call.
  std::chrono::nanoseconds take_elapsed_time();

  Volume& volume_;
  GrantOptions options_;
  std::vector<WaiterState> waiters_;
  GrantOutcome outcome_;
  bool needs_advance_ = false;
  bool has_delayed_waiter_ = false;
  std::chrono::nanoseconds accounted_time_{};
  std::chrono::nanoseconds time_since_advance_{};
  std::chrono::nanoseconds time_since_change_{};
};

}  // namespace poolfs
