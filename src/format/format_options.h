#pragma once

#include <chrono>
#include <cstdint>

namespace poolfs {

// A count of 0 selects a default that suits the pool size.
struct FormatOptions {
  uint64_t image_size = 0;
  uint64_t max_entries = 0;  // Overlay inodes plus overlay names: a file takes two.
  uint32_t max_hosts = 0;
  std::chrono::milliseconds lease = std::chrono::seconds(120);
  bool is_zero_filled = false;  // True for a new file: formatting then skips clearing the words.
  bool has_checksums = true;
  bool is_on_disk = false;  // Lowers the default of `max_entries`, since entries stay in memory.
  uint32_t partition_count = 1;

  // Tests shrink these, to reach overflow, reuse and exhaustion quickly.
  uint32_t workers_per_host = 0;
  uint32_t hazard_slots_per_host = 0;
  uint32_t removal_log_capacity = 0;  // At least 2.
  uint32_t fingerprint_bits = 0;      // 1 to 19.
  uint32_t extent_fanout = 0;         // 4 to 240.
  // In a partitioned pool, the next five counts are those of each partition.
  uint64_t bucket_count = 0;  // 15 slots each; at least 2.
  uint64_t record_count = 0;  // Each heap size is rounded up to a multiple of 32.
  uint64_t word_line_count = 0;
  uint64_t listing_page_count = 0;
  uint64_t data_block_count = 0;
  // The base image of a partitioned pool rotates over the partitions in pieces of this size.
  uint32_t image_stripe_size = 128 << 10;
  // Makes most operations of a partitioned pool involve several partitions, and half of their
  // commits ordered.
  bool places_inodes_at_random = false;
};

}  // namespace poolfs
