#pragma once

#include <filesystem>

#include "common/thread/task_runner.h"
#include "frontend/fuse/session/dispatcher.h"
#include "frontend/fuse/uring/ring_relay.h"

namespace poolfs::fuse {

// Serves the kernel's io_uring request queue of one CPU, from threads on that CPU.
//
// 1. An entry in frequent use has a thread and a Ring to itself. The others belong to the
//    RingRelay, and their requests run as tasks.
// 2. A request occupies its entry until its reply. Before one can block, entries are added until
//    kSpareEntryCount others are not blocked.
// 3. A thread ends only by deferring a request, when the kernel cannot fill its entry. The kernel
//    fails a request that it has just assigned to an ending thread.
class RingQueue {
 public:
  // What all queues of a mount share.
  struct Services {
    const int device;
    const std::filesystem::path mount_point;
    const dev_t device_number;
    Dispatcher& dispatcher;
    BufferBudget buffer_budget{};
    std::unique_ptr<RingRelay> relay{};
    TaskRunner relayed_requests{"fuse-relayed", SIZE_MAX};
    ThreadGroup threads{};
  };

  RingQueue(uint16_t cpu_index, Services& services) : cpu_index_(cpu_index), services_(services) {}

  // Returns once the first entries are registered.
  Result<void> start_threads();
  // Runs the request that the relay has received in `entry`.
  void serve_relayed_request(RingEntry& entry);

 private:
  static constexpr int kSpareEntryCount = 2;

  Result<RingEntry*> create_entry();
  // The new thread submits `entry`. After a failure, the caller still owns it.
  Result<void> add_thread(RingEntry& entry);
  Result<void> add_spare_entries();
  Result<void> serve_requests(Ring& ring, RingEntry& entry);
  // Sets the reply of `entry`, or returns false if the request is deferred and keeps the entry.
  bool run_request(RingEntry& entry);
  void defer_request(RingEntry& entry, const Request& request);
  // Counts an entry as blocked. Returns false if the queue lacks its spare entries.
  bool begin_blocking(const fuse_in_header& header);
  // Causes a request on this queue that is answered at once.
  void send_empty_request();

  const uint16_t cpu_index_;
  Services& services_;
  std::mutex growth_mutex_;
  std::deque<RingEntry> entries_;  // Guarded by `growth_mutex_`.
  std::atomic<int> unblocked_entry_count_ = 0;
  std::atomic<int> deferred_count_ = 0;
  std::atomic<int> thread_count_ = 0;
};

}  // namespace poolfs::fuse
