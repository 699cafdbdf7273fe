#pragma once

#include <chrono>
#include <cstdint>

namespace poolfs::fuse {

// Spins briefly for the next request, which saves waking a sleeping CPU: one system call sends
// several requests in a row. That helps only while this thread has a CPU to itself, and otherwise
// slows the very program that it waits for, so preemption suspends polling. Used by one thread.
// See journal/fuse-polling.md.
class DevicePoller {
 public:
  explicit DevicePoller(int device) : device_(device) {}

  bool has_request() const;
  // Returns when a request is queued, or after at most kPollTime.
  void poll_for_request();

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::microseconds kPollTime{80};
  static constexpr std::chrono::milliseconds kMinSuspension{1};
  static constexpr std::chrono::milliseconds kMaxSuspension{512};
  // Polls without a suspension, after which the next suspension is short again.
  static constexpr uint64_t kRecoveryPollCount = 256;
  static constexpr int kMaxConsecutiveMissCount = 4;

  void suspend_polling(Clock::time_point now);

  const int device_;
  Clock::time_point resume_time_{};
  std::chrono::milliseconds suspension_ = kMinSuspension;
  uint64_t poll_count_ = 0;  // Since the last suspension.
  int consecutive_miss_count_ = 0;
  int64_t preemption_count_ = 0;
};

}  // namespace poolfs::fuse
