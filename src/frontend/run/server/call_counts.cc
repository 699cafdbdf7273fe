#include "frontend/run/server/call_counts.h"

namespace poolfs::run {
namespace {

constexpr std::array kOperationNames = {"stat", "access", "readlink", "open"};
static_assert(kOperationNames.size() == kOperationCount);
constexpr std::array<const char*, kCallRouteCount> kRouteNames = {"channel", "declined"};

}  // namespace

std::vector<MetricSample> CallCounts::make_samples() const {
  std::vector<MetricSample> samples = {
      {"sessions", "Processes that have a channel to the daemon", session_count}};
  for (size_t route = 0; route < kCallRouteCount; ++route) {
    for (size_t operation = 0; operation < kOperationCount; ++operation) {
      if (counts[route][operation] == 0) continue;
      samples.push_back({"calls_total",
                         "Calls of programs under poolfs run, by where they were served",
                         counts[route][operation],
                         {{"call", kOperationNames[operation]}, {"route", kRouteNames[route]}}});
    }
  }
  return samples;
}

CountExport::CountExport(MountMonitor& monitor, std::function<CallCounts()> get_counts) {
  source_->get_counts = std::move(get_counts);
  const auto collect_samples = [source = source_] {
    const std::scoped_lock lock(source->mutex);
    return source->get_counts().make_samples();
  };
  monitor.add_metric_sources({.prefix = "poolfs_run_", .collect_samples = collect_samples});
}

CountExport::~CountExport() {
  const std::scoped_lock lock(source_->mutex);
  source_->get_counts = [counts = source_->get_counts()] { return counts; };
}

Result<CallCounts> get_call_counts(int directory_fd) {
  CallCounts counts;
  if (ioctl(directory_fd, kCallCountsIoctl, &counts) == 0) return counts;
  return make_system_error("cannot read the counters of the mount");
}

}  // namespace poolfs::run
