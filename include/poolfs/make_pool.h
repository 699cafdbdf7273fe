#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "poolfs/open_pool.h"

namespace poolfs {

struct MakePoolProgress {
  enum class Phase : uint8_t { kScanning, kAllocating, kCopying };

  Phase phase = Phase::kScanning;
  uint64_t completed = 0;  // Names while scanning, and bytes afterwards.
  uint64_t total = 0;      // 0 while scanning.
};

// A count of 0 selects a default that suits the pool size.
struct MakePoolOptions {
  uint64_t size = 0;  // Of a pool file. For a DAX device it is 0 or the size of the device.
  // The content of the base image. Without it, the root is empty and belongs to the caller.
  std::filesystem::path base_directory{};
  // Subtrees of the base image that never change, relative to its root.
  std::vector<std::string> sealed_paths{};
  uint64_t max_entries = 0;  // Overlay inodes plus overlay names: a file takes two.
  uint32_t max_hosts = 0;
  // How long the heartbeat of a host may stand still before the host is expired.
  std::chrono::milliseconds lease = std::chrono::seconds(120);
  // The capacities in SpaceUsage. By default they follow from `max_entries`.
  uint64_t record_count = 0;
  uint64_t word_line_count = 0;
  uint64_t listing_page_count = 0;
  // Allows replacing existing data. A pool that is in use is still refused with EBUSY.
  bool should_overwrite = false;
  // Called from any thread, one call at a time.
  std::function<void(const MakePoolProgress&)> report_progress{};
  // Of records and file data. A mismatch gives EIO.
  bool has_checksums = true;
  // Stores these options in the pool, so that `poolfs serve` refuses to start with other values.
  bool should_record_options = false;
  // Above 1, everything is divided into this many partitions, each for a memory server. `size` is
  // their total. make_pool() then creates one file for each: `path`, and `path` plus 1, 2 and so
  // on.
  uint32_t partition_count = 1;
  bool places_inodes_at_random = false;  // For tests: most operations need several partitions.
};

// Creates a pool file, or formats a DAX device. A file appears at `path` complete or not at all,
// and a file that it replaces stays intact until then.
Result<void> make_pool(const std::filesystem::path& path, const MakePoolOptions& options);

}  // namespace poolfs
