// Lends the workers of a process's latest incarnation to its threads.
//
// All incarnations share one lock for each worker index, and a thread loads the latest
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

// Exclusive use of a worker.
struct WorkerLease {
  struct Releaser {
    void operator()(std::atomic<bool>* lock) const {
      lock->store(false, std::memory_order_release);
    }
  };

  std::unique_ptr<std::atomic<bool>, Releaser> lock;
  Host& host;
  Worker& worker;
};

class WorkerPool {
 public:
  WorkerPool(const Layout& layout, Environment& environment)
      : environment_(environment),
        writer_count_(layout.get_geometry().workers_per_host),
        locks_(Host::get_worker_count(layout)) {}

  void set_latest_host(Host& host) { host_ = &host; }
  // The writers have the lowest indices.
  size_t get_writer_count() const { return writer_count_; }

  // Waits until a worker is free. `stop_token` must outlive the lease.
  Result<WorkerLease> borrow_worker(WorkerKind kind, const std::stop_token& stop_token);
  std::optional<WorkerLease> try_borrow_worker(size_t index, const std::stop_token& stop_token);
  // Advances `index` past the workers that are free. Returns true if it reaches the end.
  bool skip_free_workers(size_t& index) const;

 private:
  struct alignas(kCacheLineSize) Lock {
    std::atomic<bool> is_held = false;
  };

  Environment& environment_;
  const size_t writer_count_;
  // Taking and testing a lock, and both accesses of `host_`, are sequentially consistent.
  std::vector<Lock> locks_;
  std::atomic<Host*> host_ = nullptr;
};

}  // namespace poolfs
