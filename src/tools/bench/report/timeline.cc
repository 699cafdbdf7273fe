#include "tools/bench/report/timeline.h"

#include <algorithm>
#include <atomic>

namespace poolfs::bench {
namespace {

constexpr int64_t kMaxIntervalCount = 600;

}  // namespace

void TimelineInterval::merge_from(const TimelineInterval& other) {
  for (size_t index = 0; index < latencies.size(); ++index) {
    latencies[index].merge_from(other.latencies[index]);
  }
  completed_count += other.completed_count;
  error_count += other.error_count;
}

std::chrono::seconds get_interval_length(std::chrono::milliseconds duration) {
  return ceil<std::chrono::seconds>(std::chrono::duration<double>(duration) / kMaxIntervalCount);
}

size_t get_interval_count(std::chrono::milliseconds duration) {
  const std::chrono::milliseconds last_offset = duration - std::chrono::milliseconds(1);
  return static_cast<size_t>(last_offset / get_interval_length(duration)) + 1;
}

void TimelineRecorder::record_operation(Operation operation, Clock::duration start_offset,
                                        Clock::duration latency) const {
  if (intervals.empty() || operation == kEvict) return;
  const auto start_index = static_cast<size_t>(start_offset / interval_length);
  const size_t class_index = std::max(operation, kCreate) - kCreate;
  intervals[std::min(start_index, intervals.size() - 1)].latencies[class_index].record_latency(
      latency);
  const auto end_index = static_cast<size_t>((start_offset + latency) / interval_length);
  if (end_index < intervals.size()) ++std::atomic_ref(intervals[end_index].completed_count);
}

void TimelineRecorder::record_error(Clock::duration end_offset) const {
  if (intervals.empty()) return;
  const auto index = static_cast<size_t>(end_offset / interval_length);
  ++std::atomic_ref(intervals[std::min(index, intervals.size() - 1)].error_count);
}

}  // namespace poolfs::bench
