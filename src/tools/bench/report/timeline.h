// The measurement, divided into intervals of equal length.
#pragma once

#include <span>

#include "tools/bench/report/latency_histogram.h"
#include "tools/bench/workload.h"

namespace poolfs::bench {

// A store is a publish, a race or a create.
inline constexpr std::array<std::string_view, 3> kOperationClassNames = {"store", "hit", "miss"};

// Holds no pointers.
struct TimelineInterval {
  // Of the successful operations that started, or were scheduled to start, in the interval.
  std::array<LatencyHistogram, kOperationClassNames.size()> latencies{};
  // Of the operations that ended in the interval.
  uint64_t completed_count = 0;
  uint64_t error_count = 0;

  void merge_from(const TimelineInterval& other);
};

// One second, unless `duration` is so long that this would take too much memory.
std::chrono::seconds get_interval_length(std::chrono::milliseconds duration);
size_t get_interval_count(std::chrono::milliseconds duration);

// Any number of threads may record into the same `intervals`, which may be empty.
struct TimelineRecorder {
  std::span<TimelineInterval> intervals;
  std::chrono::seconds interval_length;

  // The offsets count from the start of the measurement.
  void record_operation(Operation operation, Clock::duration start_offset,
                        Clock::duration latency) const;
  void record_error(Clock::duration end_offset) const;
};

}  // namespace poolfs::bench
