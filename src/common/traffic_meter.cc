#include "common/traffic_meter.h"

#include <numeric>

#include "common/thread/thread_number.h"

namespace poolfs {

void TrafficCounts::add_counts(const TrafficCounts& other) {
  latencies.merge_from(other.latencies);
  byte_count += other.byte_count;
  error_count += other.error_count;
}

uint64_t TrafficCounts::get_request_count() const {
  return std::reduce(latencies.get_counts().begin(), latencies.get_counts().end());
}

std::chrono::microseconds TrafficCounts::get_total_latency() const {
  uint64_t total = 0;
  for (size_t index = 0; index < Latencies::kBucketCount; ++index)
    total += latencies.get_counts()[index] * (Latencies::get_upper_bound(index) + 1);
  return std::chrono::microseconds(total);
}

std::chrono::microseconds TrafficCounts::get_p99_latency() const {
  const uint64_t ignored_count = get_request_count() / 100;
  uint64_t count = 0;
  for (size_t index = Latencies::kBucketCount; index-- > 0;) {
    count += latencies.get_counts()[index];
    if (count > ignored_count)
      return std::chrono::microseconds(Latencies::get_upper_bound(index) + 1);
  }
  return {};
}

void TrafficMeter::record_request(Clock::duration latency, uint64_t byte_count, bool has_failed) {
  Shard& shard = shards_[get_thread_number() % shards_.size()];
  shard.latencies.add_value(latency / std::chrono::microseconds(1));
  if (byte_count != 0)
    std::atomic_ref(shard.byte_count).fetch_add(byte_count, std::memory_order_relaxed);
  if (has_failed) std::atomic_ref(shard.error_count).fetch_add(1, std::memory_order_relaxed);
}

TrafficCounts TrafficMeter::take_counts() {
  TrafficCounts counts;
  for (Shard& shard : shards_) {
    counts.latencies.take_from(shard.latencies);
    counts.byte_count += std::atomic_ref(shard.byte_count).exchange(0, std::memory_order_relaxed);
    counts.error_count += std::atomic_ref(shard.error_count).exchange(0, std::memory_order_relaxed);
  }
  return counts;
}

}  // namespace poolfs
