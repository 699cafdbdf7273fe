#pragma once

#include "metrics/metrics_endpoint.h"
#include "poolfs/cache_status.h"

namespace poolfs {

// A CacheCounter, under the name that status and metrics use.
struct CacheCounterInfo {
  const char* name;
  const char* help;
  double scale = 1;  // Converts the count to the unit in `name`.
};

inline constexpr std::array<CacheCounterInfo, kCacheCounterCount> kCacheCounters = {{
    {"hits", "Files that any host opened for reading, or served by HTTP"},
    {"misses", "Lookups on any host that found no name, other than those of a creation"},
    {"hit_bytes", "Sizes of the files of the hits"},
    {"stores", "Cache entries that any host published"},
    {"stored_bytes", "Sizes of the published entries"},
    {"evictions", "Entries that any host evicted"},
    {"evicted_bytes", "Space of the evicted entries"},
    {"eviction_age_seconds", "Sum of the times from an entry's last use to its eviction", 1e-3},
}};

inline void add_cache_samples(const CacheTreeStatus& tree, std::vector<MetricSample>& samples) {
  // Prometheus refuses the whole scrape if a label is invalid UTF-8. Two trees may have one path.
  const std::string quoted_path = fmt::format("{:?}", tree.label);
  const std::map<std::string, std::string> labels = {
      {"path", quoted_path.substr(1, quoted_path.size() - 2)},
      {"tree", std::to_string(tree.index)}};
  samples.push_back({"cache_size_bytes", "Space of the tree's files", tree.size, labels});
  samples.push_back({"cache_files", "Files in the tree", tree.file_count, labels});
  if (tree.max_size != 0) {
    samples.push_back({"cache_max_size_bytes", "The tree's budget", tree.max_size, labels});
  }
  for (size_t index = 0; index < kCacheCounters.size(); ++index) {
    const auto& [name, help, scale] = kCacheCounters[index];
    samples.push_back(
        {fmt::format("cache_{}_total", name), help, tree.counts[index], labels, scale});
  }
}

}  // namespace poolfs
