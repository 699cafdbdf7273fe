// Lends the workers of a process's latest incarnation to its threads, and adds and removes workers
// as the number of concurrent calls changes.
//
// All incarnations share one lock for each slot index, and a thread loads the latest
// incarnation only while it holds one. So an earlier incarnation is unused once each lock has been
// seen free.
#pragma once

#include "host/host.h"

namespace poolfs {

enum class WorkerKind {
  kReader,
  kWriter,
  kBackgroundWriter,  // Prefers the writers that requests use least.
};

struct SlotUnlocker {
  void operator()(std::atomic<bool>* lock) const { lock->store(false, std::memory_order_release); }
};
using SlotLock = std::unique_ptr<std::atomic<bool>, SlotUnlocker>;

// Exclusive use of a worker.
struct WorkerLease {
  SlotLock lock;
  Host& host;
  Worker& worker;
};

class WorkerPool {
 public:
  WorkerPool(const Layout& layout, Environment& environment)
      : environment_(environment), writers_per_host_(layout.get_geometry().workers_per_host) {}

  void set_latest_host(Host& host);
  // The bound of the index for try_borrow_worker(). It never decreases.
  size_t get_writer_count() const { return writer_locks_.size(); }

  // Never waits for a reader. If all writers stay busy, tries to borrow one from a free record.
  // `stop_token` must outlive the lease.
  Result<WorkerLease> borrow_worker(WorkerKind kind, const std::stop_token& stop_token);
  // Returns the writer in slot `index`, unless the slot is in use or empty.
  std::optional<WorkerLease> try_borrow_worker(size_t index, const std::stop_token& stop_token);
  // Calls Allocator::adjust_reservation() for each writer that is not in use.
  Result<void> adjust_reservations(const std::stop_token& stop_token);
  // One sweep. Returns the space of writers that have not committed since the previous one (in a
  // partitioned pool, for one sweep per two partitions), and
  // removes readers and borrowed writers after ten idle sweeps.
  Result<void> release_idle_workers(const std::stop_token& stop_token);
  // Advances `position` past the slots that are free. Returns true if it reaches the end.
  bool skip_free_workers(size_t& position) const;

 private:
  struct alignas(kCacheLineSize) Lock {
    SlotLock try_lock();

    std::atomic<bool> is_held = false;
  };

  WorkerLease borrow_reader(const std::stop_token& stop_token);
  std::optional<WorkerLease> try_add_writer(const std::stop_token& stop_token);

  Environment& environment_;
  const size_t writers_per_host_;
  std::atomic<std::chrono::nanoseconds> next_search_time_{};
  std::atomic<int> searching_thread_count_ = 0;
  // Taking and testing a lock, and both accesses of `host_`, are sequentially consistent.
  GrowingArray<Lock> writer_locks_;
  GrowingArray<Lock> reader_locks_;
  std::atomic<Host*> host_ = nullptr;
};

}  // namespace poolfs
