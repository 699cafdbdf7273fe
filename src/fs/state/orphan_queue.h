#pragma once

#include <deque>
#include <mutex>

#include "fs/state/orphan_slots.h"

namespace poolfs {

// The table slots whose reclaim bit this host has set, oldest first. It only saves a scan: if the
// host dies, the sweeps of other hosts find them in the reclaim bitmap. Thread-safe.
class OrphanQueue {
 public:
  void push(SlotIndex slot) {
    const std::scoped_lock lock(mutex_);
    newest_.push_back(slot);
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

  std::mutex mutex_;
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
