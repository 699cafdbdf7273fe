#pragma once

#include <span>
#include <string>
#include <vector>

#include "metrics/space_resources.h"

namespace poolfs {

// `partitions` has one element for a pool without partitions, and is never empty.
Usage sum_usage(std::span<const SpaceUsage> partitions, const SpaceResource& resource);
size_t find_fullest_partition(std::span<const SpaceUsage> partitions,
                              const SpaceResource& resource);

// Decides when to warn that a resource fills: once per threshold, and again only after the usage
// has fallen clearly below it, since a cache under `prune` stays near one level for months.
class SpaceWarnings {
 public:
  // Returns the warnings that the new sample causes. Names the fullest partition only while the
  // pool as a whole has no warning.
  std::vector<std::string> update_usage(std::span<const SpaceUsage> partitions);

 private:
  std::array<size_t, kSpaceResources.size()> pool_threshold_counts_{};
  std::array<size_t, kSpaceResources.size()> partition_threshold_counts_{};
};

}  // namespace poolfs
