#include "fs/state/traffic_recorder.h"

namespace poolfs {
namespace {

using Seconds = std::chrono::duration<double>;

// Every fourth tick, whatever its random delay.
constexpr std::chrono::milliseconds kMinSummaryInterval{875};
constexpr std::chrono::milliseconds kMaxSummaryDuration{5500};
constexpr size_t kRequestShardCount = 32;
constexpr size_t kTreeShardCount = 8;
// If the members need the rest.
constexpr size_t kMinTreeEntryCount = 5;

TrafficEntry make_entry(uint16_t key, const TrafficCounts& counts, Seconds duration) {
  const auto encode_rate = [&](uint64_t count) {
    return ShortFloat::encode(static_cast<double>(count) / duration.count());
  };
  return {key, encode_rate(counts.get_request_count()), encode_rate(counts.byte_count),
          encode_rate(counts.error_count),
          ShortFloat::encode(static_cast<double>(counts.get_p99_latency().count()))};
}

// Returns the number of entries. If `entries` is too small, the keys with the most errors, and then
// those with the longest total latency, are listed. The last entry has the sum of the others.
uint8_t fill_entries(const std::map<uint16_t, TrafficCounts>& counts_by_key, Seconds duration,
                     std::span<TrafficEntry> entries) {
  std::vector<std::tuple<uint64_t, std::chrono::microseconds, uint16_t>> ranks;
  ranks.reserve(counts_by_key.size());
  for (const auto& [key, counts] : counts_by_key)
    ranks.emplace_back(counts.error_count, counts.get_total_latency(), key);
  std::ranges::sort(ranks, std::greater());
  const size_t listed_count = ranks.size() > entries.size() ? entries.size() - 1 : ranks.size();
  TrafficCounts remainder;
  for (size_t index = 0; index < ranks.size(); ++index) {
    const auto key = std::get<uint16_t>(ranks[index]);
    if (index < listed_count) {
      entries[index] = make_entry(key, counts_by_key.at(key), duration);
    } else {
      remainder.add_counts(counts_by_key.at(key));
    }
  }
  if (listed_count < ranks.size())
    entries.back() = make_entry(TrafficEntry::kRemainderKey, remainder, duration);
  return std::min(ranks.size(), entries.size());
}

}  // namespace

TrafficMeter& TrafficRecorder::start_recording() {
  const std::scoped_lock lock(mutex_);
  TrafficMeter& meter =
      request_meter_ ? *request_meter_ : request_meter_.emplace(kRequestShardCount);
  is_recording_.store(true, std::memory_order_release);
  return meter;
}

TrafficMeter& TrafficRecorder::get_tree_meter(TreeCounters& counters, uint16_t tree) {
  std::atomic<TrafficMeter*>& meter = counters.get_entry(tree).traffic_meter;
  if (meter == nullptr) [[unlikely]] {
    const std::scoped_lock lock(mutex_);
    meter = &tree_meters_.try_emplace(tree, kTreeShardCount).first->second;
  }
  return *meter;
}

TrafficRecorder::Window TrafficRecorder::take_window(Pool& pool) {
  const auto take_counts = [](TrafficMeter& meter, uint16_t key, CountsByKey& counts_by_key) {
    const TrafficCounts counts = meter.take_counts();
    if (counts.get_request_count() != 0) counts_by_key[key] = counts;
  };
  Window window{};
  const std::scoped_lock lock(mutex_);
  if (request_meter_) window.host = request_meter_->take_counts();
  uint16_t member_key = 0;
  for (TrafficMeter* meter : pool.list_member_meters())
    take_counts(*meter, ++member_key, window.members);
  for (auto& [tree, meter] : tree_meters_) take_counts(meter, tree, window.trees);
  return window;
}

std::optional<TrafficSummary> TrafficRecorder::take_summary(Pool& pool, Clock::time_point now) {
  if (!is_recording() || (window_start_time_ && now - *window_start_time_ < kMinSummaryInterval))
    return std::nullopt;
  Window latest_window = take_window(pool);
  const auto start_time = std::exchange(window_start_time_, now);
  if (!start_time) return std::nullopt;  // The first counts have no duration.
  latest_window.start_time = *start_time;
  while (!windows_.empty() && now - windows_.front().start_time > kMaxSummaryDuration)
    windows_.pop_front();
  windows_.push_back(std::move(latest_window));

  Window total{windows_.front().start_time};
  for (const Window& window : windows_) {
    total.host.add_counts(window.host);
    for (const auto& [key, counts] : window.trees) total.trees[key].add_counts(counts);
    for (const auto& [key, counts] : window.members) total.members[key].add_counts(counts);
  }
  const Seconds duration = now - total.start_time;
  TrafficSummary summary;
  summary.sequence = ++sequence_;
  summary.host = make_entry(0, total.host, duration);
  const std::span entries(summary.entries);
  const size_t max_tree_count =
      entries.size() - std::min(total.members.size(), entries.size() - kMinTreeEntryCount);
  summary.tree_count = fill_entries(total.trees, duration, entries.first(max_tree_count));
  summary.member_count = fill_entries(total.members, duration, entries.subspan(summary.tree_count));
  return summary;
}

}  // namespace poolfs
