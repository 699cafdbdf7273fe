// The directories whose names the kernel may be using without a LOOKUP.
//
// A lease normally ends before any host can change that name (fs/name_leases.h). If it does not,
// this table still has it, and the requests check its epoch:
// - A kernel's clock stops while its virtual machine is paused, and so do the ticks.
// - The kernel counts a lease from the time at which the requesting thread processes the reply. So
//   the ticks count only once that thread is known to have done so.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "poolfs/types.h"

namespace poolfs::fuse {

// Thread-safe.
class LeaseTable {
 public:
  static constexpr std::chrono::milliseconds kTickInterval{250};

  // Precedes the reply to `thread_id`.
  void add_lease(uint32_t thread_id, uint64_t node_id, uint32_t epoch);
  // For a later request of that thread.
  void confirm_delivery(uint32_t thread_id);
  bool has_lease(uint64_t node_id);
  std::optional<uint32_t> get_oldest_epoch() const;
  void advance_tick();

 private:
  static constexpr uint32_t kNoEpoch = UINT32_MAX;

  struct Lease {
    uint32_t epoch = 0;
    int64_t remaining_tick_count = 0;
  };
  // A reply that its thread may not have processed.
  struct Delivery {
    uint64_t node_id = 0;
    uint32_t epoch = 0;
    std::optional<std::chrono::nanoseconds> run_time{};  // Of the thread, at the first tick.
  };

  // Needs `mutex_`.
  void restart_lease(const Delivery& delivery);

  std::mutex mutex_;
  std::unordered_map<uint64_t, Lease> leases_;
  std::unordered_map<uint32_t, Delivery> deliveries_;
  std::atomic<bool> has_deliveries_ = false;
  std::atomic<uint32_t> oldest_epoch_ = kNoEpoch;
};

}  // namespace poolfs::fuse
