#pragma once

#include <cerrno>
#include <chrono>
#include <vector>

#include "common/histogram.h"

namespace poolfs {

// The errors that mean a fault of the pool, and not an answer to the call.
inline constexpr std::array kSeriousErrors = {EIO, ENOSPC, EFBIG, ENFILE};

inline bool is_serious_error(int code) { return std::ranges::count(kSeriousErrors, code) > 0; }

struct TrafficCounts {
  using Latencies = Histogram<2, 27>;  // In microseconds.

  void add_counts(const TrafficCounts& other);
  uint64_t get_request_count() const;
  // Both round each latency up to the end of its bucket, by at most 25% or 1 µs.
  std::chrono::microseconds get_total_latency() const;
  std::chrono::microseconds get_p99_latency() const;

  Latencies latencies;
  uint64_t byte_count = 0;
  uint64_t error_count = 0;
};

// Counts requests for `poolfs top`. Thread-safe and wait-free.
class TrafficMeter {
 public:
  using Clock = std::chrono::steady_clock;

  // Up to `shard_count` threads record without sharing a cache line.
  explicit TrafficMeter(size_t shard_count) : shards_(shard_count) {}

  void record_request(Clock::duration latency, uint64_t byte_count, bool has_failed);
  // Returns the counts since the previous call.
  TrafficCounts take_counts();

 private:
  struct alignas(64) Shard : TrafficCounts {};

  std::vector<Shard> shards_;
};

}  // namespace poolfs
