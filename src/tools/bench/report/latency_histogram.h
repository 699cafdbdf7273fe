#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/histogram.h"

namespace poolfs::bench {

using Clock = std::chrono::steady_clock;

// A log-linear histogram with a relative error below 1/64. It holds no pointers, so it can live in
// memory that processes share. Only record_latency() may be called concurrently.
class LatencyHistogram {
 public:
  // The largest latency that the bucket may hold, in nanoseconds, and its count.
  using Bucket = std::pair<uint64_t, uint64_t>;

  void record_latency(std::chrono::nanoseconds latency, uint64_t count = 1);
  void merge_from(const LatencyHistogram& other);

  uint64_t get_count() const { return count_; }
  // Rounds up to a bucket's upper bound. `fraction` 1 gives the exact maximum; no samples give 0.
  double get_quantile_microseconds(double fraction) const;
  // Omits empty buckets. Recording the result reproduces the histogram exactly.
  std::vector<Bucket> list_buckets() const;

 private:
  uint64_t get_upper_bound(size_t index) const;

  using Buckets = Histogram<6, 42>;  // Of nanoseconds, up to 73 minutes.

  Buckets buckets_;
  uint64_t count_ = 0;
  uint64_t max_nanoseconds_ = 0;
};

}  // namespace poolfs::bench
