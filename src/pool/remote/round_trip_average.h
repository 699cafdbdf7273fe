#pragma once

#include <atomic>
#include <chrono>

namespace poolfs {

// An exponentially weighted moving average. Thread-safe, although a concurrent sample may be lost.
class RoundTripAverage {
 public:
  using Duration = std::chrono::steady_clock::duration;

  void record_sample(Duration sample) {
    constexpr int kInverseWeight = 4;
    const Duration average = average_.load(std::memory_order_relaxed);
    average_.store(average == Duration() ? sample : average + (sample - average) / kInverseWeight,
                   std::memory_order_relaxed);
  }
  // 0 before the first sample.
  std::chrono::microseconds get_average() const {
    return std::chrono::ceil<std::chrono::microseconds>(average_.load(std::memory_order_relaxed));
  }

 private:
  std::atomic<Duration> average_{};
};

}  // namespace poolfs
