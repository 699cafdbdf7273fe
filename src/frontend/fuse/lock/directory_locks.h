#pragma once

#include <condition_variable>
#include <thread>

#include "frontend/fuse/dentry_cache/dentry_revalidator.h"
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
// 6. Once no poll has confirmed its lock for half a lease, a remote host takes the outage lock: the
//    same flock, through a descriptor whose open needs no answer of the pool. It keeps that until
//    it has the lock in the pool and current pages, and no other host is about to expire it.
// 7. That open can fail unless the daemon has CAP_DAC_READ_SEARCH. The outage lock then uses the
//    proxy lock's descriptor, which is opened in advance for a directory that stays open.
class DirectoryLocks {
 public:
  DirectoryLocks(FileSystem& file_system, LoopbackClient& client, DentryMirror& mirror,
                 DentryRevalidator& paths, FileCache& file_cache);

  // Never waits for another host. Fails with ENOLCK if this host can take neither lock.
  Result<void> add_handle(uint64_t node_id, InodeNumber inode, uint32_t thread_id,
                          const Caller& caller, const PrepareWait& prepare_wait);
  void remove_handle(uint64_t node_id, const PrepareWait& prepare_wait);

 private:
  using Clock = std::chrono::steady_clock;

  struct Directory {
    const uint64_t node_id;
    const Clock::time_point open_time = Clock::now();
    // The start of the latest poll that the pool has answered.
    std::atomic<Clock::time_point> confirmation_time = open_time;
    std::timed_mutex outage_mutex{};  // Guards the outage lock. Is locked after `mutex`.
    std::atomic<bool> may_have_outage_lock = false;
    std::atomic<bool> is_lease_unconfirmed = false;  // An outage has lasted for half a lease.
    // Valid if the outage lock may use the proxy lock's descriptor.
    std::future<Result<void>> fallback_lock_result{};
    uint32_t handle_count = 0;  // Guarded by DirectoryLocks::mutex_.
    std::timed_mutex mutex{};   // Guards the rest. The outage thread reads the atomics without it.
    std::atomic<uint32_t> opener_thread_id = 0;  // That of the latest open.
    std::atomic<uint32_t> serial_number = 0;
    std::optional<File> file{};
    std::optional<LockQueue> queue{};  // While this host waits for the lock in the pool.
    bool has_pool_lock = false;
    std::atomic<bool> has_proxy_lock = false;
    // The kernel may grant the proxy lock at any time, which `has_proxy_lock` does not show.
    bool is_proxy_lock_queued = false;
    // It has the lock in the pool and current pages, and no proxy lock but a queued one.
    bool is_lockable = false;
    // No program can have had a lock since the polling thread set this.
    bool is_releasing = false;
    bool has_descriptor = false;  // In the LoopbackClient, under the address of this object.
    bool is_prepared_for_outage = false;  // That descriptor is open, or cannot be opened.
    Clock::time_point next_change_time{};

    uint64_t get_key() const { return reinterpret_cast<uintptr_t>(this); }
    FileLock make_lock(LockType type) const {
      return {.type = type, .is_flock = true, .owner = get_key()};
    }
    void record_pool_lock(bool is_held);
    void close_file();
  };

  // These require `directory.mutex`.
  Result<void> prepare_for_open(Directory& directory, InodeNumber inode, const Caller& caller,
                                const PrepareWait& prepare_wait);
  bool is_unused(const Directory& directory);
  void release_if_unused(Directory& directory, const PrepareWait& prepare_wait);
  Result<void> reopen_if_broken(Directory& directory, const Caller& caller);
  Result<void> open_proxy_descriptor(Directory& directory, const Caller& caller);
  Result<void> prepare_for_outage(Directory& directory, const Caller& caller);
  Result<void> take_proxy_lock(Directory& directory, const Caller& caller);
  Result<void> release_outage_lock(Directory& directory, const PrepareWait& prepare_wait);
  static Result<void> poll_pool_lock(Directory& directory, const Caller& caller);
  Result<void> poll_directory(Directory& directory, const Caller& caller);
  void finish_release(Directory& directory, const Caller& caller);

  void wake_polling_thread();
  std::vector<std::shared_ptr<Directory>> copy_directories();
  void run_polling(const std::stop_token& stop_token);
  void take_outage_lock(Directory& directory, const std::stop_token& stop_token);
  // Has a thread of its own, since a poll waits in an outage.
  void run_outage_locking(const std::stop_token& stop_token);

  FileSystem& file_system_;
  LoopbackClient& client_;
  DentryMirror& mirror_;
  DentryRevalidator& paths_;
  FileCache& file_cache_;
  std::mutex mutex_;
  std::condition_variable_any poll_requested_;
  bool is_poll_requested_ = false;
  std::unordered_map<uint64_t, std::shared_ptr<Directory>> directories_;
  std::jthread polling_thread_;
  std::jthread outage_thread_;
};

}  // namespace poolfs::fuse
