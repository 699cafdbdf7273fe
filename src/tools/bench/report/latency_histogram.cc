#include "tools/bench/report/latency_histogram.h"

#include <algorithm>
#include <atomic>
#include <cmath>

namespace poolfs::bench {

void LatencyHistogram::record_latency(std::chrono::nanoseconds latency, uint64_t count) {
  const auto value =
      static_cast<uint64_t>(std::clamp<int64_t>(latency.count(), 0, Buckets::kMaxValue));
  buckets_.add_value(value, count);
  std::atomic_ref(count_).fetch_add(count);
  const std::atomic_ref maximum(max_nanoseconds_);
  for (uint64_t current = maximum; current < value;) maximum.compare_exchange_weak(current, value);
}

void LatencyHistogram::merge_from(const LatencyHistogram& other) {
  buckets_.merge_from(other.buckets_);
  count_ += other.count_;
  max_nanoseconds_ = std::max(max_nanoseconds_, other.max_nanoseconds_);
}

double LatencyHistogram::get_quantile_microseconds(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  const auto& counts = buckets_.get_counts();
  size_t index = 0;
  for (uint64_t seen = counts[0]; seen < rank && index + 1 < counts.size();) {
    seen += counts[++index];
  }
  return static_cast<double>(get_upper_bound(index)) / 1e3;
}

std::vector<LatencyHistogram::Bucket> LatencyHistogram::list_buckets() const {
  const auto& counts = buckets_.get_counts();
  std::vector<Bucket> buckets;
  for (size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) buckets.emplace_back(get_upper_bound(index), counts[index]);
  }
  return buckets;
}

uint64_t LatencyHistogram::get_upper_bound(size_t index) const {
  return std::min(Buckets::get_upper_bound(index), max_nanoseconds_);
}

}  // namespace poolfs::bench
