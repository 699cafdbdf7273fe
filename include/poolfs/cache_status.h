#pragma once

#include <array>
#include <string>

#include "poolfs/types.h"

namespace poolfs {

// Events in a cache tree. docs/operations/monitoring.md defines them.
enum CacheCounter : uint8_t {
  kCacheHits,
  kCacheMisses,
  kCacheHitBytes,
  kCacheStores,
  kCacheStoredBytes,
  kCacheEvictions,
  kCacheEvictedBytes,
  kCacheEvictionAge,  // The sum of the milliseconds from the last use to the eviction.
  kCacheCounterCount,
};
using CacheCounts = std::array<uint64_t, kCacheCounterCount>;

// The totals that all hosts have reported. They lack the latest seconds.
struct CacheTreeStatus {
  uint16_t index = 0;  // Attributes::cache_tree.
  InodeNumber root{};
  std::string label;      // The last 48 bytes of CacheTreeOptions::label.
  uint64_t max_size = 0;  // 0 if the tree has no budget.
  uint64_t size = 0;      // In bytes, of whole blocks.
  uint64_t file_count = 0;
  CacheCounts counts{};
  bool is_damaged = false;  // One of its two records is damaged, and that record's fields are 0.
  bool awaits_recount = false;  // `size` and `file_count` may be outdated until a host recounts.
};

}  // namespace poolfs
