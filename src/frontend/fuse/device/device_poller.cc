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
  const Clock::time_point start = Clock::now();
  if (start < resume_time_) return;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const bool was_preempted = std::exchange(preemption_count_, usage.ru_nivcsw) != usage.ru_nivcsw;
  if (was_preempted && poll_count_ > 0) return suspend_polling(start);
  ++poll_count_;
  while (Clock::now() < start + kPollTime) {
    if (has_request()) {
      consecutive_miss_count_ = 0;
      return;
    }
  }
  if (++consecutive_miss_count_ == kMaxConsecutiveMissCount) suspend_polling(start);
}

void DevicePoller::suspend_polling(Clock::time_point now) {
  suspension_ = poll_count_ >= kRecoveryPollCount ? kMinSuspension
                                                  : std::min(2 * suspension_, kMaxSuspension);
  resume_time_ = now + suspension_;
  poll_count_ = 0;
  consecutive_miss_count_ = 0;
}

}  // namespace poolfs::fuse
