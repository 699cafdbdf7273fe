// What the hosts know about each other as a whole. No transaction writes it. Each partition has
// one.
#pragma once

#include "format/clock_words.h"

namespace poolfs {

// {resume time / 2^26: 37, excess / 2^14: 15, host count: 12}
struct CensusWord {
  static constexpr unsigned kTimeShift = 26;
  static constexpr Timestamp kTimeResolution = Timestamp{1} << kTimeShift;
  static constexpr unsigned kExcessShift = 14;
  // As an `excess`: the pool time must step, which only a host that has loaded every vote can do.
  static constexpr int64_t kNeedsStep = int64_t{0x7FFF} << kExcessShift;
  static constexpr int64_t kMaxExcess = int64_t{0x7FFE} << kExcessShift;

  // The pool time, rounded up, at the end of the latest gap in the clock word. An outage or a step
  // of the pool time makes such a gap, so the age of a heartbeat counts only from this time.
  Timestamp resume_time = 0;
  // The nanoseconds by which the pool time was ahead of most wall clocks at the latest census.
  int64_t excess = 0;
  uint32_t host_count = 0;  // Live hosts at the latest census.

  static PoolOffset get_address(const Layout& layout, PartitionIndex partition) {
    return layout.get_global_word(3, partition);
  }
  static CensusWord decode(uint64_t value) {
    return {static_cast<Timestamp>(extract_bits(value, 27, 37) << kTimeShift),
            static_cast<int64_t>(extract_bits(value, 12, 15) << kExcessShift),
            static_cast<uint32_t>(extract_bits(value, 0, 12))};
  }
  uint64_t encode() const {
    return divide_up(clamp_pool_time(resume_time), kTimeResolution) << 27 |
           static_cast<uint64_t>(excess) >> kExcessShift << 12 | host_count;
  }
};

}  // namespace poolfs
