// The words that carry the pool time. No transaction writes them.
#pragma once

#include <algorithm>

#include "format/layout.h"

namespace poolfs {

// Keeps sums and differences of times in range, whatever a damaged word holds. It is in 2223.
constexpr Timestamp clamp_pool_time(Timestamp time) {
  return std::clamp<Timestamp>(time, 0, 8'000'000'000'000'000'000);
}

// Both values below hold a pool time whose low byte is replaced by a counter.
inline constexpr uint64_t kClockCounterMask = 0xFF;

// {pool time / 256: 56, generation: 8}. Within a generation the time only rises.
struct ClockWord {
  Timestamp time = 0;
  uint8_t generation = 0;

  static PoolOffset get_address(const Layout& layout, PartitionIndex partition = {}) {
    return layout.get_global_word(4, partition);
  }
  static ClockWord decode(uint64_t value) {
    return {clamp_pool_time(static_cast<Timestamp>(value & ~kClockCounterMask)),
            static_cast<uint8_t>(value)};
  }
  uint64_t encode() const {
    return (static_cast<uint64_t>(time) & ~kClockCounterMask) | generation;
  }
};

// {pool time / 256: 56, beat count: 8} and the wall time of the same instant. The pool time is 0
// until the host has one.
struct Heartbeat {
  Timestamp pool_time = 0;
  Timestamp wall_time = 0;

  static Heartbeat decode(const Word& word) {
    return {ClockWord::decode(word.value).time, clamp_pool_time(static_cast<Timestamp>(word.tag))};
  }
  Word encode(uint8_t beat_count) const {
    return {ClockWord{pool_time, beat_count}.encode(), static_cast<uint64_t>(wall_time)};
  }
  // Positive if the host's wall clock is ahead of the pool time.
  int64_t get_skew() const { return pool_time == 0 ? 0 : wall_time - pool_time; }
};

}  // namespace poolfs
