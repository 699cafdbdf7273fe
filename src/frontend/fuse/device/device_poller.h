#pragma once

#include <chrono>
#include <cstdint>

namespace poolfs::fuse {

// Spins briefly for the next request, which saves waking a sleeping CPU: one system call sends
// several requests in a row. That helps only while this thread has a CPU to itself, and otherwise
// slows the very program that it waits for, so preemption suspends polling. Used by one thread.
// See journal/mount/fuse-polling.md.
class DevicePoller {
 public:
  explicit DevicePoller(int device) : device_(device) {}

  bool has_request() const;
  // Returns when a request is queued, or after at most kPollTime.
  void poll_for_request();

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::microseconds kPollTime{80};
  // In requests, so that failed polls delay the same small fraction of them at any request rate.
  static constexpr uint32_t kMinSuspensionLength = 16;
  static constexpr uint32_t kMaxSuspensionLength = 8192;
  // Polls without a suspension, after which the next suspension is short again.
  static constexpr uint64_t kRecoveryPollCount = 256;
  static constexpr int kMaxConsecutiveMissCount = 4;

  void suspend_polling();

  const int device_;
  uint32_t suspension_length_ = kMinSuspensionLength;
  uint32_t remaining_suspension_length_ = 0;
  uint64_t poll_count_ = 0;  // Since the last suspension.
  int consecutive_miss_count_ = 0;
  int64_t preemption_count_ = 0;
};

}  // namespace poolfs::fuse
