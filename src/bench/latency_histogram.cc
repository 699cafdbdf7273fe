#include "bench/latency_histogram.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>

namespace poolfs::bench {

void LatencyHistogram::record_latency(std::chrono::nanoseconds latency, uint64_t count) {
  const auto value = static_cast<uint64_t>(
      std::clamp<int64_t>(latency.count(), 0, (int64_t{1} << kRangeBits) - 1));
  const uint64_t shift = std::bit_width(value >> (kPrecisionBits + 1));
  std::atomic_ref(buckets_[(shift << kPrecisionBits) + (value >> shift)]).fetch_add(count);
  std::atomic_ref(count_).fetch_add(count);
  const std::atomic_ref maximum(max_nanoseconds_);
  for (uint64_t current = maximum; current < value;) maximum.compare_exchange_weak(current, value);
}

void LatencyHistogram::merge_from(const LatencyHistogram& other) {
  for (size_t index = 0; index < kBucketCount; ++index) buckets_[index] += other.buckets_[index];
  count_ += other.count_;
  max_nanoseconds_ = std::max(max_nanoseconds_, other.max_nanoseconds_);
}

double LatencyHistogram::get_quantile_microseconds(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  size_t index = 0;
  for (uint64_t seen = buckets_[0]; seen < rank && index + 1 < kBucketCount;) {
    seen += buckets_[++index];
  }
  return static_cast<double>(get_upper_bound(index)) / 1e3;
}

std::vector<LatencyHistogram::Bucket> LatencyHistogram::list_buckets() const {
  std::vector<Bucket> buckets;
  for (size_t index = 0; index < kBucketCount; ++index) {
    if (buckets_[index] > 0) buckets.emplace_back(get_upper_bound(index), buckets_[index]);
  }
  return buckets;
}

uint64_t LatencyHistogram::get_upper_bound(size_t index) const {
  const uint64_t shift = std::max<uint64_t>(index >> kPrecisionBits, 1) - 1;
  return std::min(((index - (shift << kPrecisionBits) + 1) << shift) - 1, max_nanoseconds_);
}

}  // namespace poolfs::bench
