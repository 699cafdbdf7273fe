// What `poolfs bench` runs.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace poolfs::bench {

// The pattern determines the system calls of each (access_pattern.h).
enum Operation : uint8_t {
  kPublish,  // Store an entry under a new name, through temporary files.
  kRace,     // The same, over one of the names that all clients share.
  kCreate,   // Write a new name in place. The same as kPublish for a tool that never does so.
  kHit,      // Read and touch an entry.
  kMiss,     // Look up an absent name.
  kEvict,    // Unlink the client's oldest entry. Follows from the working set, not from the mix.
};
inline constexpr size_t kOperationCount = kEvict + 1;
inline constexpr std::array<std::string_view, kOperationCount> kOperationNames = {
    "publish", "race", "create", "hit", "miss", "evict"};

using OperationMix = std::array<double, kEvict>;

// Per second at today's peak: 4,000 creates, of which 1,500 are renamed.
inline constexpr OperationMix kPeakMix = {1200, 300, 2500, 10000, 6000};
inline constexpr double kPeakRate = 20000;

// Parses weights such as "publish=1,hit=2.5". Operations that are not named get 0.
Result<OperationMix> parse_operation_mix(std::string_view text);

inline constexpr uint32_t kMaxMachineCount = 65536;

// A period of an open loop with another rate.
struct Burst {
  double rate = 0;
  std::chrono::milliseconds start_offset{0};
  std::chrono::milliseconds duration{0};
};

// Rates and the working set are totals over all machines.
struct Workload {
  std::vector<std::string> directories;  // Views of one cache, one for each host (target.h).
  std::string http_token;
  uint32_t machine_index = 0;
  uint32_t machine_count = 1;
  double start_unix_time = 0;  // In seconds. 0 starts the measurement when the setup is complete.
  std::string cache_name = "bench";
  std::string pattern = "minimal";
  uint32_t hot_directory_count = 0;  // 0 selects the pattern's default.
  uint32_t shared_name_count = 256;
  double shared_hit_percent = 50;
  double zipf_exponent = 1;
  uint32_t clients_per_directory = 1;
  uint32_t build_action_count = 200;  // Only for builds/run_builds.h.
  OperationMix mix = kPeakMix;
  std::string sizes = "medium";
  double rate = 0;  // Operations per second in total. 0 selects a closed loop.
  Burst burst;
  std::chrono::milliseconds duration = std::chrono::seconds(10);
  std::chrono::milliseconds stall_timeout = std::chrono::seconds(10);
  // How long after `duration` an open loop still starts the operations that it has scheduled.
  std::chrono::milliseconds backlog_timeout = std::chrono::seconds(1);
  uint64_t working_set_size = uint64_t{256} << 20;
  double fill_percent = 0;  // Replaces working_set_size unless 0.
  std::set<uint32_t> faulty_directories;
  bool should_prefill = false;
  bool is_setup_only = false;
  bool has_timeline = false;
  bool should_keep_objects = false;
  bool has_external_eviction = false;
  bool are_directories_separate = false;
  bool should_ignore_content = false;

  // Other machines could not tell an evicted object from a lost one.
  // gRPC has no method that removes an entry.
  bool should_evict() const {
    return !has_external_eviction && machine_count == 1 && !has_grpc_target();
  }
  bool has_grpc_target() const;
};

}  // namespace poolfs::bench
