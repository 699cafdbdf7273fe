#include "pool/remote/congestion_window.h"

#include <algorithm>

namespace poolfs {
namespace {

// Below this delay, the wake-ups of a group cost more than its packets would.
constexpr std::chrono::microseconds kMinQueueingDelay{200};
// The number of its requests that a host aims to have in the network's queues.
constexpr double kQueuedRequestCount = 0.5;
constexpr double kArrivalWeight = 1.0 / 32;
constexpr std::chrono::seconds kBaseInterval{10};

}  // namespace

void CongestionWindow::record_arrival(size_t other_batch_count) {
  mean_other_batch_count_ +=
      kArrivalWeight * (static_cast<double>(other_batch_count) - mean_other_batch_count_);
}

void CongestionWindow::record_round_trip(Clock::time_point start_time, Clock::time_point end_time) {
  // A route can become longer. Under uninterrupted load, though, the minimum includes the queue,
  // and adopting it would let that queue grow in every interval.
  if (end_time >= interval_.end_time) {
    if (interval_.unloaded_sample_count >= samples_.size()) {
      base_round_trip_ = interval_.min_round_trip;
    }
    interval_ = {.end_time = end_time + kBaseInterval};
  }
  const Clock::duration round_trip = end_time - start_time;
  samples_[sample_count_++ % samples_.size()] = round_trip;
  recent_round_trip_ = std::ranges::min(samples_);
  base_round_trip_ = std::min(base_round_trip_, round_trip);
  interval_.min_round_trip = std::min(interval_.min_round_trip, round_trip);
  if (!has_concurrent_load()) ++interval_.unloaded_sample_count;
}

// By Little's law, the fraction `queueing_delay / recent_round_trip_` of the requests is queued.
std::optional<size_t> CongestionWindow::get_request_limit() const {
  const Clock::duration queueing_delay = recent_round_trip_ - base_round_trip_;
  if (!has_concurrent_load() || queueing_delay < kMinQueueingDelay) return std::nullopt;
  return static_cast<size_t>(
      std::max(1.0, kQueuedRequestCount * recent_round_trip_ / queueing_delay));
}

// With less load, few batches could share a request, so waiting would save few packets.
bool CongestionWindow::has_concurrent_load() const { return mean_other_batch_count_ > 1; }

}  // namespace poolfs
