#pragma once

#include <condition_variable>
#include <thread>

#include "frontend/fuse/dentry_cache/dentry_revalidator.h"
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
//    lock.
class DirectoryLocks {
 public:
  DirectoryLocks(FileSystem& file_system, LoopbackClient& client, DentryRevalidator& paths);

  // Never waits for another host.
  Result<void> add_handle(uint64_t node_id, InodeNumber inode, const Caller& caller,
                          const PrepareWait& prepare_wait);
  void remove_handle(uint64_t node_id, const PrepareWait& prepare_wait);

 private:
  using Clock = std::chrono::steady_clock;

  struct Directory {
    const uint64_t node_id;
    uint32_t handle_count = 0;  // Guarded by DirectoryLocks::mutex_.
    std::timed_mutex mutex{};   // Guards the rest.
    std::optional<File> file{};
    std::optional<LockQueue> queue{};  // While this host waits for the lock in the pool.
    bool has_pool_lock = false;
    bool has_descriptor = false;  // In the LoopbackClient, under the address of this object.
    Clock::time_point next_change_time{};

    uint64_t get_key() const { return reinterpret_cast<uintptr_t>(this); }
    FileLock make_lock(LockType type) const {
      return {.type = type, .is_flock = true, .owner = get_key()};
    }
    void record_pool_lock(bool is_held);
  };

  Result<void> start_locking(Directory& directory, InodeNumber inode, const Caller& caller,
                             const PrepareWait& prepare_wait);
  // Requires `directory.mutex`.
  void release_if_unused(Directory& directory, const PrepareWait& prepare_wait);
  Result<void> take_proxy_lock(Directory& directory, const Caller& caller);
  Result<void> yield_lock(Directory& directory, const Caller& caller);
  Result<void> take_lock(Directory& directory, const Caller& caller);
  void run_polling(const std::stop_token& stop_token);

  FileSystem& file_system_;
  LoopbackClient& client_;
  DentryRevalidator& paths_;
  std::mutex mutex_;
  std::condition_variable_any proxy_lock_added_;
  bool has_new_proxy_lock_ = false;
  std::unordered_map<uint64_t, std::shared_ptr<Directory>> directories_;
  std::jthread polling_thread_;
};

}  // namespace poolfs::fuse
