#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "tools/bench/report/latency_histogram.h"
#include "tools/bench/workload.h"

namespace poolfs::bench {

// Counts failures of one kind and keeps the first message. Holds no pointers.
struct FailureLog {
  uint64_t count = 0;
  std::array<char, 320> first_message{};  // NUL-terminated.

  void record_failure(std::string_view message);
  void merge_from(const FailureLog& other);
};

// What one client, or a group of clients, measured. Holds no pointers.
struct Statistics {
  std::array<LatencyHistogram, kOperationCount> latencies{};  // Of successful operations.
  uint64_t written_bytes = 0;
  uint64_t verified_bytes = 0;
  uint64_t cross_client_hits = 0;   // Written through another directory or by another run.
  uint64_t cross_run_hits = 0;      // Written by another run.
  uint64_t evicted_hits = 0;        // Found evicted, and therefore timed as misses.
  uint64_t dropped_operations = 0;  // Scheduled, but not started when the run ended.
  uint64_t no_space_errors = 0;
  FailureLog errors;
  FailureLog wrong_answers;

  void merge_from(const Statistics& other);
};

}  // namespace poolfs::bench
