#include "metrics/space_warnings.h"

#include <fmt/core.h>

#include <algorithm>

namespace poolfs {
namespace {

// Above the 90% at which eviction keeps a healthy pool.
constexpr std::array<double, 3> kThresholdPercents = {92, 96, 99};
constexpr double kHysteresisPercent = 3;

// `count` is the number of reported thresholds. Returns true if it has risen.
bool update_threshold_count(size_t& count, const Usage& usage) {
  const double percent = get_used_percent(usage);
  while (count > 0 && percent < kThresholdPercents[count - 1] - kHysteresisPercent) --count;
  const size_t previous_count = count;
  while (count < kThresholdPercents.size() && percent >= kThresholdPercents[count]) ++count;
  return count != previous_count;
}

std::string format_usage(const Usage& usage) {
  return fmt::format("{:.0f}% used ({} of {})", get_used_percent(usage), usage.used,
                     usage.capacity);
}

}  // namespace

Usage sum_usage(std::span<const SpaceUsage> partitions, const SpaceResource& resource) {
  Usage total;
  for (const SpaceUsage& space : partitions) {
    total.capacity += (space.*resource.usage).capacity;
    total.used += (space.*resource.usage).used;
  }
  return total;
}

size_t find_fullest_partition(std::span<const SpaceUsage> partitions,
                              const SpaceResource& resource) {
  const auto fullest = std::ranges::max_element(partitions, {}, [&](const SpaceUsage& space) {
    return get_used_percent(space.*resource.usage);
  });
  return static_cast<size_t>(fullest - partitions.begin());
}

std::vector<std::string> SpaceWarnings::update_usage(std::span<const SpaceUsage> partitions) {
  std::vector<std::string> warnings;
  for (size_t index = 0; index < kSpaceResources.size(); ++index) {
    const SpaceResource& resource = kSpaceResources[index];
    const Usage total = sum_usage(partitions, resource);
    if (update_threshold_count(pool_threshold_counts_[index], total)) {
      warnings.push_back(
          fmt::format("{} are {}; a full pool fails with ENOSPC, so set a budget with poolfs cache "
                      "create --max-size, or run poolfs prune",
                      resource.name, format_usage(total)));
    }
    const size_t fullest = find_fullest_partition(partitions, resource);
    const Usage& usage = partitions[fullest].*resource.usage;
    if (update_threshold_count(partition_threshold_counts_[index], usage) &&
        pool_threshold_counts_[index] == 0) {
      warnings.push_back(
          fmt::format("{} of partition {} are {}; a write that needs this partition can fail with "
                      "ENOSPC, and poolfs status lists all partitions",
                      resource.name, fullest, format_usage(usage)));
    }
  }
  return warnings;
}

}  // namespace poolfs
