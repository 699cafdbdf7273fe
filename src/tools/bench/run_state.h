// The state that the processes of one run share.
#pragma once

#include <atomic>
#include <span>

#include "tools/bench/patterns/access_pattern.h"
#include "tools/bench/patterns/distributions.h"
#include "tools/bench/report/statistics.h"
#include "tools/bench/report/timeline.h"
#include "tools/bench/workload.h"

namespace poolfs::bench {

enum class Phase : uint8_t { kSetup, kMeasurement, kCleanup, kFinished };

// Written by one client.
struct alignas(64) ClientState {
  // The client numbers its objects from 0. It raises `published_count` after an object's last
  // system call has returned, and `evicted_count` before the unlink. So an object between the two
  // counts must be visible to every other client.
  std::atomic<uint64_t> published_count{0};
  std::atomic<uint64_t> evicted_count{0};

  alignas(64) std::atomic<uint64_t> progress_count{0};
  std::atomic<Phase> next_phase{Phase::kSetup};  // The client has completed all earlier phases.
  Statistics statistics;  // Read by others only after the client's process has been ended.
};

// Written by the coordinating process.
struct RunControl {
  std::atomic<Phase> phase{Phase::kSetup};
  Clock::time_point start_time;  // Set before `phase` becomes kMeasurement.
};

struct Run {
  const Workload& workload;
  const AccessPattern& pattern;
  SizeDistribution sizes;
  uint64_t id;  // The machines of one run share the upper 32 bits.
  uint64_t max_bytes_per_client;
  uint64_t max_files_per_client;
  RunControl& control;
  std::span<ClientState> clients;
  std::span<TimelineInterval> timeline;  // Empty unless the workload has a timeline.

  std::span<ClientState> get_directory_clients(size_t directory_index) const {
    return clients.subspan(directory_index * workload.clients_per_directory,
                           workload.clients_per_directory);
  }
};

}  // namespace poolfs::bench
