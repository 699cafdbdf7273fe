#pragma once

#include <atomic>

#include "common/os/environment.h"

namespace poolfs::test {

// The environment of one machine: `base`, with an offset on each of its clocks.
class SkewedEnvironment : public Environment {
 public:
  SkewedEnvironment(Environment& base, std::chrono::nanoseconds skew)
      : base_(base), wall_offset_(skew.count()) {}

  void step_wall_clock(std::chrono::nanoseconds step) { wall_offset_ += step.count(); }
  // Makes both clocks miss `duration` of those of `base`, as in a paused virtual machine.
  void lose_time(std::chrono::nanoseconds duration) {
    step_wall_clock(-duration);
    monotonic_offset_ -= duration.count();
  }

  Timestamp get_wall_time() override { return base_.get_wall_time() + wall_offset_; }
  std::chrono::nanoseconds get_monotonic_time() override {
    return base_.get_monotonic_time() + std::chrono::nanoseconds(monotonic_offset_);
  }
  uint64_t generate_random() override { return base_.generate_random(); }
  void sleep_for(std::chrono::nanoseconds duration) override { base_.sleep_for(duration); }
  Result<std::unique_ptr<LivenessLock>> acquire_liveness_lock(uint64_t incarnation) override {
    return base_.acquire_liveness_lock(incarnation);
  }
  Liveness probe_liveness(uint64_t incarnation) override {
    return base_.probe_liveness(incarnation);
  }
  void remove_liveness_evidence(uint64_t incarnation) override {
    base_.remove_liveness_evidence(incarnation);
  }

 private:
  Environment& base_;
  std::atomic<int64_t> wall_offset_;
  std::atomic<int64_t> monotonic_offset_ = 0;
};

}  // namespace poolfs::test
