#pragma once

#include <string>
#include <vector>

#include "tools/bench/report/statistics.h"

namespace poolfs::bench {

enum BuildRequest : uint8_t { kActionHit, kActionMiss, kBlobRead, kUpload };
inline constexpr size_t kBuildRequestCount = kUpload + 1;

// What one connection, or all of them, measured.
struct BuildStatistics {
  std::array<LatencyHistogram, kBuildRequestCount> latencies{};
  uint64_t written_bytes = 0;
  uint64_t verified_bytes = 0;
  uint64_t evicted_actions = 0;  // Stored earlier, but the result or a blob was missing.
  FailureLog errors;
  FailureLog wrong_answers;

  void merge_from(const BuildStatistics& other);
};

struct BuildReport {
  BuildStatistics statistics;
  LatencyHistogram build_times;  // From the scheduled time of the commit to the last response.
  uint64_t dropped_commits = 0;  // Scheduled, but not started when the run ended.
  // The time that the rate of requests refers to. A closed loop omits the time between commits.
  std::chrono::duration<double> measured_time{0};
};

// The run passed if the result is empty.
std::vector<std::string> list_failures(const BuildReport& report);

std::string format_text_report(const BuildReport& report);
std::string format_json_report(const BuildReport& report);

}  // namespace poolfs::bench
