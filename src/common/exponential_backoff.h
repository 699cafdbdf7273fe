#pragma once

#include <algorithm>
#include <utility>

namespace poolfs {

// The delays between the attempts of a retry loop: each is twice the previous, up to `max_delay`.
template <typename Duration>
class ExponentialBackoff {
 public:
  ExponentialBackoff(Duration min_delay, Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay) {}

  Duration take_delay() { return std::exchange(delay_, std::min(2 * delay_, max_delay_)); }
  void reset_delay() { delay_ = min_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration delay_ = min_delay_;
};

}  // namespace poolfs
