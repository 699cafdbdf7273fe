#include "common/latency_histograms.h"

#include <span>

namespace poolfs {

LatencyHistograms::LatencyHistograms(std::vector<std::string> operation_names)
    : operation_names_(std::move(operation_names)),
      shards_(operation_names_.size() * kShardCount) {}

std::vector<LatencyHistograms::Snapshot> LatencyHistograms::take_snapshots() const {
  std::vector<Snapshot> snapshots;
  for (size_t index = 0; index < operation_names_.size(); ++index) {
    Snapshot snapshot = {.operation = operation_names_[index]};
    Buckets buckets;
    for (const Shard& shard : std::span(shards_).subspan(index * kShardCount, kShardCount)) {
      snapshot.sum += std::chrono::nanoseconds(shard.sum.load(std::memory_order_relaxed));
      buckets.merge_from(shard.buckets);
    }
    snapshot.counts = buckets.get_counts();
    if (snapshot.sum.count() != 0) snapshots.push_back(std::move(snapshot));
  }
  return snapshots;
}

}  // namespace poolfs
