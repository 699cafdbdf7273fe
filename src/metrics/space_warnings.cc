#include "metrics/space_warnings.h"

#include <fmt/core.h>

namespace poolfs {
namespace {

// Above the 90% at which eviction keeps a healthy pool.
constexpr std::array<double, 3> kThresholdPercents = {92, 96, 99};
constexpr double kHysteresisPercent = 3;

}  // namespace

std::vector<std::string> SpaceWarnings::update_usage(const SpaceUsage& space) {
  std::vector<std::string> warnings;
  for (size_t index = 0; index < kSpaceResources.size(); ++index) {
    const Usage& usage = space.*kSpaceResources[index].usage;
    const double percent = get_used_percent(usage);
    size_t& count = reported_threshold_counts_[index];
    while (count > 0 && percent < kThresholdPercents[count - 1] - kHysteresisPercent) --count;
    const size_t previous_count = count;
    while (count < kThresholdPercents.size() && percent >= kThresholdPercents[count]) ++count;
    if (count == previous_count) continue;
    warnings.push_back(
        fmt::format("{} are {:.0f}% used ({} of {}); a full pool fails with ENOSPC, so set a "
                    "budget with poolfs cache create --max-size, or run poolfs prune",
                    kSpaceResources[index].name, percent, usage.used, usage.capacity));
  }
  return warnings;
}

}  // namespace poolfs
