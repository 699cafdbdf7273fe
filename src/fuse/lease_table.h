// The directories whose names the kernel may be using without a LOOKUP.
//
// A lease normally ends before any host can change that name (fs/name_leases.h). But a kernel's
// clock stops while its virtual machine is paused, and a daemon can pause before its reply. Ticks
// stop in both cases, so this table still has the lease, and the requests check its epoch.
#pragma once

#include <algorithm>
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

  void add_lease(uint64_t node_id, uint32_t epoch) {
    const std::scoped_lock lock(mutex_);
    leases_[node_id] = {epoch, kNameLeaseDuration / kTickInterval + 1};
    oldest_epoch_ = std::min<uint32_t>(oldest_epoch_, epoch);
  }

  bool has_lease(uint64_t node_id) {
    const std::scoped_lock lock(mutex_);
    return leases_.contains(node_id);
  }

  std::optional<uint32_t> get_oldest_epoch() const {
    const uint32_t epoch = oldest_epoch_;
    return epoch != kNoEpoch ? std::optional(epoch) : std::nullopt;
  }

  void advance_tick() {
    const std::scoped_lock lock(mutex_);
    uint32_t oldest_epoch = kNoEpoch;
    for (auto& [node_id, lease] : leases_) {
      if (--lease.remaining_tick_count > 0) oldest_epoch = std::min(oldest_epoch, lease.epoch);
    }
    std::erase_if(leases_,
                  [](const auto& entry) { return entry.second.remaining_tick_count == 0; });
    oldest_epoch_ = oldest_epoch;
  }

 private:
  static constexpr uint32_t kNoEpoch = UINT32_MAX;

  struct Lease {
    uint32_t epoch = 0;
    int64_t remaining_tick_count = 0;
  };

  std::mutex mutex_;
  std::unordered_map<uint64_t, Lease> leases_;
  std::atomic<uint32_t> oldest_epoch_ = kNoEpoch;
};

}  // namespace poolfs::fuse
