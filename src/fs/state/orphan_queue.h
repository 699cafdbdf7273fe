#pragma once

#include <deque>
#include <mutex>
#include <unordered_map>

#include "format/cache_usage.h"
#include "fs/state/orphan_slots.h"

namespace poolfs {

// The table slots whose reclaim bit this host has set, oldest first. It only saves a scan: if the
// host dies, the sweeps of other hosts find them in the reclaim bitmap. It also counts the space
// that this host has put into orphans, which is transient. Thread-safe.
class OrphanQueue {
 public:
  void push(SlotIndex slot) {
    const std::scoped_lock lock(mutex_);
    newest_.push_back(slot);
  }

  // Every counted slot is queued, so that its counting ends. `is_pushed` says that the caller
  // calls push() for it.
  void add_orphan_blocks(const OrphanGrowth& growth, bool is_pushed) {
    const std::scoped_lock lock(mutex_);
    if (growth.block_count < 0 && !counted_orphans_.contains(growth.slot)) return;
    const auto [position, is_new] = counted_orphans_.try_emplace(growth.slot);
    if (is_new && !is_pushed) newest_.push_back(growth.slot);
    CountedOrphan& orphan = position->second;
    const int64_t change = std::max(growth.block_count, -orphan.block_count);
    if (is_new) orphan.is_upload = growth.is_upload;
    if (orphan.is_upload && change > 0) orphan.visit_count = 0;
    orphan.block_count += change;
    counted_block_count_ += change;
    if (orphan.is_upload) upload_block_count_ += change;
  }

  // Ends the counting of `slots`, whose files have been freed or have got a name. Those among
  // `remaining_slots` are still open. A removed one is live data after about a second, and an
  // upload once it has not grown for about a minute. Returns true if one has become live data.
  bool discount_orphans(std::span<const SlotIndex> slots,
                        std::vector<SlotIndex> remaining_slots = {}) {
    // The reclaimer visits each orphan twice a second.
    constexpr uint32_t kMaxRemovedVisitCount = 2;
    constexpr uint32_t kMaxUploadVisitCount = 128;
    std::ranges::sort(remaining_slots);
    bool has_live_orphan = false;
    const std::scoped_lock lock(mutex_);
    for (const SlotIndex slot : slots) {
      const auto position = counted_orphans_.find(slot);
      if (position == counted_orphans_.end()) continue;
      CountedOrphan& orphan = position->second;
      if (std::ranges::binary_search(remaining_slots, slot)) {
        if (++orphan.visit_count <
            (orphan.is_upload ? kMaxUploadVisitCount : kMaxRemovedVisitCount))
          continue;
        has_live_orphan = true;
      }
      counted_block_count_ -= orphan.block_count;
      if (orphan.is_upload) upload_block_count_ -= orphan.block_count;
      counted_orphans_.erase(position);
    }
    return has_live_orphan;
  }

  TreeUsage get_counted_usage() {
    const std::scoped_lock lock(mutex_);
    return {counted_block_count_, std::ssize(counted_orphans_)};
  }

  // The part of get_counted_usage() that is in files which have never had a name.
  int64_t get_upload_block_count() {
    const std::scoped_lock lock(mutex_);
    return upload_block_count_;
  }

  // Removes and returns the slots that are at least `grace_period` old. A slot's age counts from
  // the first call after its push().
  std::vector<SlotIndex> take_due(std::chrono::nanoseconds now,
                                  std::chrono::nanoseconds grace_period) {
    const std::scoped_lock lock(mutex_);
    if (!newest_.empty()) groups_.push_back({now, std::exchange(newest_, {})});
    std::vector<SlotIndex> slots;
    for (; !groups_.empty() &&
           (grace_period.count() == 0 || groups_.front().time + grace_period <= now);
         groups_.pop_front()) {
      slots.insert(slots.end(), groups_.front().slots.begin(), groups_.front().slots.end());
    }
    return slots;
  }

  // Makes the next take_due() return `slots` again.
  void return_due(std::vector<SlotIndex> slots) {
    const std::scoped_lock lock(mutex_);
    if (!slots.empty()) groups_.push_front({std::chrono::nanoseconds::min(), std::move(slots)});
  }

  // Returns true at most once in `interval` for each partition.
  bool begin_visit(PartitionIndex partition, std::chrono::nanoseconds now,
                   std::chrono::nanoseconds interval) {
    const std::scoped_lock lock(mutex_);
    std::chrono::nanoseconds& next_time = next_visit_times_[to_integer(partition)];
    if (now < next_time) return false;
    next_time = now + interval;
    return true;
  }

  // Returns all slots, newest first, and keeps them queued.
  std::vector<SlotIndex> copy_slots() {
    const std::scoped_lock lock(mutex_);
    std::vector<SlotIndex> slots(newest_.rbegin(), newest_.rend());
    for (auto group = groups_.rbegin(); group != groups_.rend(); ++group) {
      slots.insert(slots.end(), group->slots.rbegin(), group->slots.rend());
    }
    return slots;
  }

 private:
  struct Group {
    std::chrono::nanoseconds time;
    std::vector<SlotIndex> slots;
  };

  struct CountedOrphan {
    int64_t block_count = 0;
    bool is_upload = false;
    uint32_t visit_count = 0;  // Of an upload: since its latest growth.
  };

  std::mutex mutex_;
  std::unordered_map<SlotIndex, CountedOrphan> counted_orphans_;
  int64_t counted_block_count_ = 0;
  int64_t upload_block_count_ = 0;
  std::vector<SlotIndex> newest_;
  std::deque<Group> groups_;
  std::array<std::chrono::nanoseconds, kMaxPartitionCount> next_visit_times_{};
};

// A host's cyclic pass over the reclaim bitmap, which finds what other hosts have left.
struct OrphanSweep {
  std::optional<uint64_t> step;
  std::vector<SlotWord>
      candidates;  // Found by the previous step, and reclaimed if still unchanged.
};

}  // namespace poolfs
