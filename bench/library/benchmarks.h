// Benchmarks of the library's public API. Each prints one "name value" line for each figure.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace poolfs::bench {

struct Settings {
  std::filesystem::path scratch_directory;  // Empty, and on tmpfs.
  double seconds = 2;                       // Of each timed measurement.
  bool is_quick = false;                    // Smaller pools and files.
  bool has_write_back = false;              // Writes back cache lines, as on a DAX device.
  std::vector<uint32_t> host_counts;        // Replaces a benchmark's own list unless empty.

  std::vector<uint32_t> get_host_counts(const std::vector<uint32_t>& defaults) const {
    return host_counts.empty() ? defaults : host_counts;
  }
};

// 4 KiB publishes in one directory, against tmpfs.
Result<void> measure_publish(const Settings& settings);
// The same with up to 256 hosts, and their retries.
Result<void> measure_scaling(const Settings& settings);
// All hosts publish one name.
Result<void> measure_race(const Settings& settings);
// Lookups in a table at 30% and 90% load, after 20 turnovers.
Result<void> measure_table(const Settings& settings);
// Sequential I/O against memcpy.
Result<void> measure_sequential_io(const Settings& settings);
// 4 KiB random I/O against tmpfs.
Result<void> measure_random_io(const Settings& settings);
// The latency of a dependent cache miss, a CAS and a copy on this machine.
Result<void> measure_memory(const Settings& settings);
// The batches, cache lines and CAS operations of each operation of the main job.
Result<void> measure_costs(const Settings& settings);
// The round trips of remote hosts' writes to a full data heap.
Result<void> measure_full_pool(const Settings& settings);
// Listings of 100,000 entries, mapped and remote, also while mapped hosts rename them.
Result<void> measure_listings(const Settings& settings);
// The recount and the eviction of a mapped host in a cache tree of `file_count` empty files.
Result<void> measure_eviction_scale(const Settings& settings, uint64_t file_count);
// The cost and the accuracy of eviction while remote hosts publish into a tree of `file_count`
// files.
// If `fills_pool`, the budget is the whole pool, and the round trip is longer.
Result<void> measure_remote_eviction(const Settings& settings, uint64_t file_count,
                                     bool fills_pool);
// Adds `file_count` files to the existing pool at `pool_path`, a tenth of them in /files/0, and
// measures the latency of each operation there.
Result<void> measure_capacity(const std::string& pool_path, uint64_t file_count);

}  // namespace poolfs::bench
