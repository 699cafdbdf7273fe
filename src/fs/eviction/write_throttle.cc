#include "fs/eviction/write_throttle.h"

namespace poolfs {
namespace {

using std::chrono::nanoseconds;

// Twice the tolerated excess must fit into the tenth of the pool that the pressure limit leaves.
constexpr int64_t kCapacityDivisor = 25;
constexpr int64_t kLimitDivisor = 4;
// 32 MiB, which a fast writer can add to a small tree between two rounds.
constexpr TreeUsage kMinToleratedExcess{8192, 8192};
constexpr nanoseconds kPollInterval = std::chrono::milliseconds(2);

}  // namespace

TreeUsage compute_tolerated_excess(const TreeUsage& limit, const TreeUsage& capacity) {
  return limit.divide_counts(kLimitDivisor)
      .clamp_counts(kMinToleratedExcess, kUnlimitedUsage)
      .clamp_counts({}, capacity.divide_counts(kCapacityDivisor));
}

nanoseconds TreeExcess::compute_write_delay(const TreeUsage& unreported_usage) const {
  const auto compute_ratio = [&](int64_t TreeUsage::*count) {
    const int64_t growth = unreported_usage.*count;
    return static_cast<double>(
               std::min(excess.*count + growth, (backlog.*count + growth) * host_count)) /
           static_cast<double>(tolerated_excess.*count);
  };
  const double ratio =
      std::max(compute_ratio(&TreeUsage::block_count), compute_ratio(&TreeUsage::file_count));
  return duration_cast<nanoseconds>(kMaxWriteDelay * std::clamp(ratio - 1, 0.0, 1.0));
}

void WriteThrottle::set_excess(uint16_t tree, const TreeExcess& excess) {
  const std::lock_guard lock(mutex_);
  trees_[tree] = excess;
  has_trees_ = true;
}

void WriteThrottle::remove_tree(uint16_t tree) {
  const std::lock_guard lock(mutex_);
  trees_.erase(tree);
  has_trees_ = !trees_.empty();
}

void WriteThrottle::remove_all_trees() {
  const std::lock_guard lock(mutex_);
  trees_.clear();
  has_trees_ = false;
}

nanoseconds WriteThrottle::compute_delay() {
  const std::lock_guard lock(mutex_);
  nanoseconds delay{};
  for (const auto& [tree, excess] : trees_)
    delay = std::max(delay, excess.compute_write_delay(counters_.get_entry(tree).get_usage()));
  return delay;
}

void WriteThrottle::delay_write(Environment& environment, const std::stop_token& stop_token) {
  for (nanoseconds waited_time{}; has_trees_ && !stop_token.stop_requested();
       waited_time += kPollInterval) {
    const nanoseconds remaining_time = compute_delay() - waited_time;
    if (remaining_time <= nanoseconds()) return;
    environment.sleep_for(std::min(remaining_time, kPollInterval));
  }
}

}  // namespace poolfs
