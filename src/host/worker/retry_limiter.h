#pragma once

#include <atomic>

#include "common/os/environment.h"
#include "common/thread/abortable_wait.h"

namespace poolfs {

// Limits how many of a host's commits keep retrying at the same time. If several change the same
// word, only one can succeed per round trip, and the others only add failed batches. Thread-safe.
class RetryLimiter {
 public:
  // Fewer conflicts can come from stale cached words alone.
  static constexpr uint32_t kMinConflictCount = 3;
  static constexpr int kPermitCount = 8;

  struct Releaser {
    void operator()(std::atomic<int>* count) const { --*count; }
  };
  using Permit = std::unique_ptr<std::atomic<int>, Releaser>;

  // Exceeds the limit after a stop request, or if no permit has been granted for kMaxStallCount
  // polls, so that stalled threads block no other.
  Permit acquire_permit(Environment& environment, const std::stop_token& stop_token) {
    uint64_t grant_count = grant_count_;
    for (int stall_count = 0; holder_count_ >= kPermitCount && stall_count < kMaxStallCount &&
                              !is_stopped_or_aborted(stop_token);) {
      environment.sleep_for(kPollInterval);
      const uint64_t previous_count = std::exchange(grant_count, grant_count_);
      stall_count = previous_count == grant_count ? stall_count + 1 : 0;
    }
    ++grant_count_;
    ++holder_count_;
    return Permit(&holder_count_);
  }

 private:
  static constexpr std::chrono::milliseconds kPollInterval{2};
  static constexpr int kMaxStallCount = 250;

  std::atomic<int> holder_count_ = 0;
  std::atomic<uint64_t> grant_count_ = 0;
};

}  // namespace poolfs
