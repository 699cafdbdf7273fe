#include "fs/images/eviction_pacer.h"

#include <algorithm>

namespace poolfs {
namespace {

constexpr uint64_t kPausePercentage = 92;
// A check reads the bitmap, so it follows each 0.5% of the pool.
constexpr uint64_t kChecksPerCapacity = 200;
constexpr std::chrono::milliseconds kPollInterval{100};
// Exceeds the time in which the hosts renew the pressure limit.
constexpr int kMaxPollCountWithoutProgress = 30;

bool is_above_threshold(const Usage& usage) {
  return usage.used * 100 > usage.capacity * kPausePercentage;
}

}  // namespace

Result<void> EvictionPacer::wait_before_write(uint64_t size) {
  if (unchecked_block_count_ >= check_interval_) {
    Usage usage = TRY(load_usage_());
    // A pool without evictable entries costs one pause, and not one for each check.
    if (usage.used < used_block_count_ + unchecked_block_count_ / 2) is_eviction_stalled_ = false;
    uint64_t lowest_count = usage.used;
    for (int poll_count = 0; is_above_threshold(usage) && !is_eviction_stalled_;) {
      environment_.sleep_for(kPollInterval);
      usage = TRY(load_usage_());
      poll_count = usage.used < lowest_count ? 0 : poll_count + 1;
      lowest_count = std::min(lowest_count, usage.used);
      is_eviction_stalled_ = poll_count == kMaxPollCountWithoutProgress;
    }
    used_block_count_ = usage.used;
    check_interval_ = usage.capacity / kChecksPerCapacity;
    unchecked_block_count_ = 0;
  }
  unchecked_block_count_ += size / kBlockSize;
  return {};
}

}  // namespace poolfs
