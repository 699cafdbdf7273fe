#include "host/clock/pool_clock.h"

#include <thread>

#include "common/timestamp.h"
#include "txn/read_cache/recent_word.h"

namespace poolfs {
namespace {

// An excess is lost at the rate that would end it within this time, but at most at kMaxLossRate.
// Hosts change their rates up to a second apart, so a higher rate would let them diverge further.
constexpr double kLossDuration = 4.0 * kNanosecondsPerSecond;
constexpr double kMaxLossRate = 0.1;
// Synchronized hosts find smaller lags than this at every tick, so those do not set `is_lagging_`.
constexpr int64_t kMinReportedLag = 500'000;
// A host that has seen the clock word lags by less than this. So a change time that is further
// ahead is ignored: it was written by format 1, by mkfs or before the pool time stepped back.
constexpr int64_t kMaxChangeTimeLead = kNanosecondsPerSecond;
constexpr int kWallClockSampleCount = 3;

}  // namespace

Timestamp PoolClock::compute_time(int64_t monotonic_time) const {
  const int64_t elapsed = monotonic_time - base_monotonic_time_;
  const auto loss = static_cast<int64_t>(static_cast<double>(elapsed) * loss_rate_);
  return base_time_ + elapsed - std::min<int64_t>(loss, excess_);
}

Timestamp PoolClock::get_time() const {
  for (;; std::this_thread::yield()) {
    const uint64_t version = version_;
    const Timestamp time = compute_time(environment_.get_monotonic_time().count());
    if (version % 2 == 0 && version == version_) return time;
  }
}

Timestamp PoolClock::get_time(const ReconnectingConnection& connection) {
  const auto word = find_recent_word(
      connection,
      ClockWord::get_address(connection.get_layout(), connection.get_refreshed_partition()));
  const Timestamp time = get_time();
  if (!word || ClockWord::decode(word->value).time <= time) return time;
  catch_up(ClockWord::decode(word->value));
  return get_time();
}

// A preemption between the two readings makes the skew look lower, so the highest sample is best.
Heartbeat PoolClock::get_heartbeat() const {
  Heartbeat best;
  for (int index = 0; index < kWallClockSampleCount; ++index) {
    const Timestamp wall_time = clamp_pool_time(environment_.get_wall_time());
    const Heartbeat sample{get_time(), wall_time};
    if (index == 0 || sample.get_skew() > best.get_skew()) best = sample;
  }
  return best;
}

void PoolClock::adjust_time(const auto& adjust) {
  const std::scoped_lock lock(mutex_);
  ++version_;
  const int64_t now = environment_.get_monotonic_time().count();
  const Timestamp time = compute_time(now);
  excess_ -= base_time_ + (now - base_monotonic_time_) - time;
  base_monotonic_time_ = now;
  base_time_ = adjust(time);
  ++version_;
}

void PoolClock::catch_up(const ClockWord& word) {
  adjust_time([&](Timestamp time) {
    if (word.generation != generation_) return time;
    if (word.time - time >= kMinReportedLag) is_lagging_ = true;
    return std::max(time, word.time);
  });
}

bool PoolClock::catch_up_with_change_time(Timestamp change_time) {
  const ClockWord now = get_word();
  if (change_time <= now.time || change_time - now.time > kMaxChangeTimeLead) return false;
  catch_up({change_time + 1, now.generation});
  return true;
}

void PoolClock::catch_up_with_wall_clock() {
  const Heartbeat now = get_heartbeat();
  adjust_time([&](Timestamp time) {
    return std::max(time, std::min(clamp_pool_time(environment_.get_wall_time()),
                                   now.wall_time + (time - now.pool_time)));
  });
}

void PoolClock::reset(const ClockWord& word) {
  adjust_time([&](Timestamp) {
    generation_ = word.generation;
    excess_ = 0;
    is_lagging_ = true;
    return word.time;
  });
}

void PoolClock::slow_down(int64_t excess) {
  if (excess == 0 && excess_ == 0) return;
  adjust_time([&](Timestamp time) {
    excess_ = excess;
    loss_rate_ = std::min(static_cast<double>(excess) / kLossDuration, kMaxLossRate);
    return time;
  });
}

}  // namespace poolfs
