#include "frontend/fuse/device/device_poller.h"

#include <poll.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

namespace poolfs::fuse {

bool DevicePoller::has_request() const {
  pollfd descriptor{.fd = device_, .events = POLLIN, .revents = 0};
  return poll(&descriptor, 1, 0) > 0;
}

void DevicePoller::poll_for_request() {
  if (remaining_suspension_length_ > 0) {
    --remaining_suspension_length_;
    return;
  }
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const bool was_preempted = std::exchange(preemption_count_, usage.ru_nivcsw) != usage.ru_nivcsw;
  if (was_preempted && poll_count_ > 0) return suspend_polling();
  ++poll_count_;
  const Clock::time_point deadline = Clock::now() + kPollTime;
  while (Clock::now() < deadline) {
    if (has_request()) {
      consecutive_miss_count_ = 0;
      return;
    }
  }
  if (++consecutive_miss_count_ == kMaxConsecutiveMissCount) suspend_polling();
}

void DevicePoller::suspend_polling() {
  suspension_length_ = poll_count_ >= kRecoveryPollCount
                           ? kMinSuspensionLength
                           : std::min(2 * suspension_length_, kMaxSuspensionLength);
  remaining_suspension_length_ = suspension_length_;
  poll_count_ = 0;
  consecutive_miss_count_ = 0;
}

}  // namespace poolfs::fuse
