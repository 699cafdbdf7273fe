// Decides whether a primary is *busy* (rule 23 of docs/internals/replication.md). Either decision
// is safe. See journal/servers/busy-primary.md.
#pragma once

#include <cstdint>

namespace poolfs {

class LoadMonitor {
 public:
  static constexpr uint32_t kIntervalTickCount = 4;
  // With fewer batches in a round trip of the log, sharing that round trip saves few packets.
  static constexpr uint64_t kMinSharingBatchCount = 4;

  // With a `min_batches_per_tick` of 0, the primary is never busy.
  explicit LoadMonitor(uint64_t min_batches_per_tick)
      : min_batch_count_(min_batches_per_tick * kIntervalTickCount) {}

  bool is_busy() const { return is_busy_; }

  void record_batch() { ++interval_.batch_count; }
  // `batch_count` batches have arrived between a record and its acknowledgement.
  void record_round_trip(uint64_t batch_count) {
    ++interval_.round_trip_count;
    interval_.sharing_batch_count += batch_count;
  }
  // A busy primary stays so down to half of each threshold, since its clients wait longer.
  void handle_tick() {
    if (++interval_.tick_count < kIntervalTickCount) return;
    const uint64_t factor = is_busy_ ? 2 : 1;
    is_busy_ = min_batch_count_ != 0 && factor * interval_.batch_count >= min_batch_count_ &&
               factor * interval_.sharing_batch_count >=
                   kMinSharingBatchCount * interval_.round_trip_count;
    interval_ = {};
  }

 private:
  struct Interval {
    uint32_t tick_count = 0;
    uint64_t batch_count = 0;
    uint64_t round_trip_count = 0;
    uint64_t sharing_batch_count = 0;
  };

  const uint64_t min_batch_count_;
  Interval interval_;
  bool is_busy_ = false;
};

}  // namespace poolfs
