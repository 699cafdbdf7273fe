#include "fs/listing/snapshot_cache.h"

#include <algorithm>

#include "fs/listing/snapshot_builder.h"

namespace poolfs {
namespace {

constexpr int kMaxIdleSeconds = 10;
// The total weight of the snapshots that nobody holds, not counting the largest. About 8 MB.
constexpr size_t kMaxIdleWeight = 1 << 17;
constexpr size_t kWeightOfEmptySnapshot = 16;

// The memory of `snapshot`, in units of about one entry.
size_t compute_weight(const SnapshotState& snapshot) {
  return kWeightOfEmptySnapshot + snapshot.records.get_size() + snapshot.base_entries.get_size() +
         snapshot.removal_logs.size() / 4;
}

}  // namespace

std::shared_ptr<const SnapshotState> SnapshotCache::find_snapshot(InodeNumber directory) {
  const std::scoped_lock lock(mutex_);
  const auto element = elements_.find(directory);
  if (element == elements_.end()) return nullptr;
  element->second.idle_seconds = 0;
  return element->second.snapshot;
}

void SnapshotCache::store_snapshot(InodeNumber directory,
                                   std::shared_ptr<const SnapshotState> snapshot) {
  const std::scoped_lock lock(mutex_);
  Element& element = elements_[directory];
  if (!element.snapshot) {
    added_weight_ += compute_weight(*snapshot);
  } else if (element.snapshot->snapshot_version.count_events() >=
             snapshot->snapshot_version.count_events()) {
    return;
  }
  element = {std::move(snapshot)};
  if (added_weight_ > kMaxIdleWeight) drop_excess_snapshots();
}

// The largest snapshots stay, because they take longest to build again.
void SnapshotCache::drop_excess_snapshots() {
  added_weight_ = 0;
  std::vector<std::pair<size_t, InodeNumber>> idle_snapshots;
  for (const auto& [directory, element] : elements_) {
    if (!element.is_held())
      idle_snapshots.emplace_back(compute_weight(*element.snapshot), directory);
  }
  std::ranges::sort(idle_snapshots, std::greater());
  size_t total_weight = 0;
  for (size_t index = 1; index < idle_snapshots.size(); ++index) {
    total_weight += idle_snapshots[index].first;
    if (total_weight > kMaxIdleWeight) elements_.erase(idle_snapshots[index].second);
  }
}

void SnapshotCache::drop_idle_snapshots() {
  const std::scoped_lock lock(mutex_);
  for (auto& [directory, element] : elements_) {
    element.idle_seconds = element.is_held() ? 0 : element.idle_seconds + 1;
  }
  std::erase_if(elements_,
                [](const auto& element) { return element.second.idle_seconds > kMaxIdleSeconds; });
}

std::shared_ptr<void> SnapshotCache::try_begin_update(InodeNumber directory) {
  const std::scoped_lock lock(mutex_);
  if (!updating_directories_.insert(directory).second) return nullptr;
  return {this, [directory](SnapshotCache* cache) {
            const std::scoped_lock end_lock(cache->mutex_);
            cache->updating_directories_.erase(directory);
          }};
}

}  // namespace poolfs
