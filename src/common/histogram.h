#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace poolfs {

// Counts values in 2^kPrecisionBits buckets per power of two. It holds no pointers, so it can live
// in memory that processes share. add_value() is wait-free, and may run while the histogram is the
// source of a merge.
template <unsigned kPrecisionBits, unsigned kRangeBits>
class Histogram {
 public:
  static constexpr uint64_t kMaxValue = (uint64_t{1} << kRangeBits) - 1;
  static constexpr size_t kBucketCount = size_t{kRangeBits - kPrecisionBits + 1} << kPrecisionBits;

  // Returns the largest value of bucket `index`.
  static uint64_t get_upper_bound(size_t index) {
    const uint64_t shift = std::max<uint64_t>(index >> kPrecisionBits, 1) - 1;
    return ((index - (shift << kPrecisionBits) + 1) << shift) - 1;
  }

  // A value above kMaxValue counts as kMaxValue.
  void add_value(uint64_t value, uint64_t count = 1) {
    value = std::min(value, kMaxValue);
    const uint64_t shift = std::bit_width(value >> (kPrecisionBits + 1));
    std::atomic_ref(counts_[(shift << kPrecisionBits) + (value >> shift)])
        .fetch_add(count, std::memory_order_relaxed);
  }

  void merge_from(const Histogram& source) {
    for (size_t index = 0; index < kBucketCount; ++index) {
      counts_[index] += std::atomic_ref(source.counts_[index]).load(std::memory_order_relaxed);
    }
  }

  // Like merge_from(), and empties `source`.
  void take_from(Histogram& source) {
    for (size_t index = 0; index < kBucketCount; ++index) {
      const std::atomic_ref count(source.counts_[index]);
      if (count.load(std::memory_order_relaxed) != 0)
        counts_[index] += count.exchange(0, std::memory_order_relaxed);
    }
  }

  const std::array<uint64_t, kBucketCount>& get_counts() const { return counts_; }

 private:
  // Mutable, since std::atomic_ref takes no const object.
  mutable std::array<uint64_t, kBucketCount> counts_{};
};

}  // namespace poolfs
