#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <string>
#include <vector>

#include "common/histogram.h"
#include "common/thread/thread_number.h"

namespace poolfs {

// One latency histogram per operation. Thread-safe and wait-free. Threads use different shards, so
// that recording shares no cache line.
class LatencyHistograms {
 public:
  // Bucket i counts latencies up to 2^i microseconds (17 s at most), and the last counts the rest.
  using Buckets = Histogram<0, 25>;
  static constexpr size_t kBucketCount = Buckets::kBucketCount;

  struct Snapshot {
    std::string operation;
    std::array<uint64_t, kBucketCount> counts{};
    std::chrono::nanoseconds sum{};
  };

  // An index may have an empty name, if it is never recorded.
  explicit LatencyHistograms(std::vector<std::string> operation_names);

  // `operation_index` must be an index of `operation_names`.
  void record_latency(size_t operation_index, std::chrono::nanoseconds latency) {
    const auto nanoseconds = static_cast<uint64_t>(std::max<int64_t>(latency.count(), 1));
    Shard& shard = shards_[operation_index * kShardCount + get_thread_number() % kShardCount];
    shard.buckets.add_value((nanoseconds - 1) / 1000);
    shard.sum.fetch_add(nanoseconds, std::memory_order_relaxed);
  }

  // Omits the operations that were never recorded.
  std::vector<Snapshot> take_snapshots() const;

 private:
  static constexpr size_t kShardCount = 32;

  struct alignas(64) Shard {
    std::atomic<uint64_t> sum = 0;
    Buckets buckets;
  };

  std::vector<std::string> operation_names_;
  std::vector<Shard> shards_;
};

}  // namespace poolfs
