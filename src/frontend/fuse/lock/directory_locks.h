#pragma once

#include <condition_variable>
#include <thread>

#include "common/thread/task_runner.h"
#include "frontend/fuse/dentry_cache/dentry_revalidator.h"
#include "frontend/fuse/lock/proxy_lock.h"
#include "frontend/fuse/page_cache/file_cache.h"
#include "fs/lock/lock_queue.h"

namespace poolfs::fuse {

// Makes flock() on a directory exclude across hosts. Thread-safe.
//
// The kernel handles such a lock alone, and the daemon sees only OPENDIR and RELEASEDIR. So while a
// directory is open, the host holds either an exclusive lock in the pool, or an exclusive flock of
// its own in the kernel, the proxy lock, which keeps its programs from locking.
//
// 1. A host takes the one before it gives up the other.
// 2. A host with a proxy lock waits in the queue of the lock in the pool, which asks the owner to
//    yield.
// 3. The owner yields if it can take its proxy lock, which shows that none of its programs has a
//    lock. It waits for that in the kernel's queue, for as long as another host waits.
// 4. A host saves the stores of its mappings before it releases the lock in the pool, and refreshes
//    its pages before it lets its programs lock.
// 5. A host whose lock in the pool was broken takes its proxy lock at the next open or poll.
// 6. Once a remote host has had no answer to a poll or no heartbeat for half a lease, it takes its
//    proxy lock too. It keeps that, also for a directory that it opens later, until it has the lock
//    in the pool and current pages, and no other host is about to expire it.
// 7. An open by the daemon needs a request thread, and in an outage each of those may be waiting.
//    So a remote host opens the proxy lock's descriptor before it answers the OPENDIR. So does a
//    daemon that needs a path, which the directory can lose.
class DirectoryLocks {
 public:
  DirectoryLocks(FileSystem& file_system, LoopbackClient& client, DentryMirror& mirror,
                 DentryRevalidator& paths, FileCache& file_cache);

  static bool opens_every_directory(const FileSystem& file_system) {
    return file_system.is_remote() || !DirectoryOpener::can_open_any_node();
  }

  // Never waits for another host. Fails with ENOLCK if this host cannot keep the invariants.
  Result<void> add_handle(uint64_t node_id, InodeNumber inode, uint32_t thread_id,
                          const Caller& caller, const PrepareWait& prepare_wait);
  void remove_handle(uint64_t node_id, const PrepareWait& prepare_wait);
  // True for the first LOOKUP of each DirectoryOpener::open_removed_directory().
  bool take_expected_lookup(uint64_t node_id, uint64_t parent_id);

 private:
  using Clock = std::chrono::steady_clock;

  struct Directory {
    const uint64_t node_id;
    // The start of the latest poll that the pool has answered.
    std::atomic<Clock::time_point> confirmation_time = Clock::now();
    std::atomic<bool> is_lease_unconfirmed = false;  // An outage has lasted for half a lease.
    ProxyLock proxy_lock{};
    // The holder of `mutex` may be waiting for a request of the LoopbackClient, or for a WRITE.
    std::atomic<bool> is_waiting_for_kernel = false;
    std::atomic<uint64_t> expected_lookup_parent_id = 0;
    uint32_t handle_count = 0;      // Guarded by DirectoryLocks::mutex_.
    std::timed_mutex mutex{};       // Guards the rest.
    uint32_t opener_thread_id = 0;  // That of the latest open.
    std::optional<File> file{};
    std::optional<LockQueue> queue{};  // While this host waits for the lock in the pool.
    bool has_pool_lock = false;
    bool has_proxy_lock = false;
    // It has the lock in the pool and current pages, and no proxy lock but a queued one.
    bool is_lockable = false;
    // No program can have had a lock since the polling thread set this.
    bool is_releasing = false;
    Clock::time_point next_change_time{};

    FileLock make_lock(LockType type) const {
      return {.type = type, .is_flock = true, .owner = reinterpret_cast<uintptr_t>(this)};
    }
    void record_pool_lock(bool is_held);
    void release_proxy_lock();
    void close_file();
  };
  using DirectoryList = std::vector<std::shared_ptr<Directory>>;

  // These require `directory.mutex`.
  Result<void> prepare_for_open(Directory& directory, InodeNumber inode, const Caller& caller,
                                const PrepareWait& prepare_wait);
  bool is_unused(const Directory& directory);
  void release_if_unused(Directory& directory);
  Result<void> reopen_if_broken(Directory& directory, const Caller& caller);
  Result<void> open_at_path(Directory& directory, const DirectoryPath& path, const Caller& caller);
  Result<void> open_proxy_descriptor(Directory& directory, const Caller& caller);
  Result<void> open_removed_directory(Directory& directory, const Caller& caller);
  Result<void> open_before_reply(Directory& directory, const Caller& caller);
  Result<void> take_proxy_lock(Directory& directory, const Caller& caller);
  Result<void> synchronize_pages(Directory& directory, const PrepareWait& prepare_wait);
  static Result<void> poll_pool_lock(Directory& directory, const Caller& caller);
  Result<void> poll_directory(Directory& directory, const Caller& caller);
  void finish_release(Directory& directory, const Caller& caller);

  // No other host can expire this one within a lease after the result.
  Clock::time_point get_lease_start() const;
  bool is_older_than_half_lease(Clock::time_point time) const;
  void wake_polling_thread();
  DirectoryList copy_directories();
  void run_polling(const std::stop_token& stop_token);
  void take_outage_lock(Directory& directory);
  // Has a thread of its own, since a poll waits in an outage.
  void run_outage_locking(const std::stop_token& stop_token);

  FileSystem& file_system_;
  LoopbackClient& client_;
  DentryMirror& mirror_;
  DentryRevalidator& paths_;
  FileCache& file_cache_;
  // Heartbeats have stopped for half a lease, so an expiry can follow even the next heartbeat.
  std::atomic<bool> may_be_expiring_ = false;
  std::mutex mutex_;
  std::condition_variable_any poll_requested_;
  bool is_poll_requested_ = false;
  std::unordered_map<uint64_t, std::shared_ptr<Directory>> directories_;
  // A close() can be the last use of an unmounted superblock, and then waits for request threads.
  TaskRunner descriptor_closer_{"fuse-closedir", 1};
  std::jthread polling_thread_;
  std::jthread outage_thread_;
};

}  // namespace poolfs::fuse
