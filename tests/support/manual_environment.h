#pragma once

#include <atomic>
#include <functional>

#include "common/os/environment.h"
#include "common/timestamp.h"
#include "poolfs/file_system.h"

namespace poolfs::test {

// The system's environment, except that both clocks move only in advance_time().
class ManualEnvironment final : public Environment {
 public:
  FileSystemOptions make_host_options() {
    return {.has_maintenance_thread = false, .environment = this};
  }
  void advance_time(std::chrono::nanoseconds duration) { elapsed_ += duration.count(); }
  // Makes every other host look like a process on another machine.
  void hide_liveness() { is_liveness_hidden_ = true; }
  // `hook` replaces each sleep. Set it while no other thread uses the environment.
  void set_sleep_hook(std::function<void()> hook) { sleep_hook_ = std::move(hook); }
  void skip_sleeps() { should_skip_sleeps_ = true; }

  Timestamp get_wall_time() override { return start_time_ + elapsed_; }
  std::chrono::nanoseconds get_monotonic_time() override {
    return std::chrono::hours(1) + std::chrono::nanoseconds(elapsed_);
  }
  uint64_t generate_random() override { return system_.generate_random(); }
  void sleep_for(std::chrono::nanoseconds duration) override {
    if (sleep_hook_) return sleep_hook_();
    if (!should_skip_sleeps_) system_.sleep_for(duration);
  }
  Result<std::unique_ptr<LivenessLock>> acquire_liveness_lock(uint64_t incarnation) override {
    return system_.acquire_liveness_lock(incarnation);
  }
  Liveness probe_liveness(uint64_t incarnation) override {
    return is_liveness_hidden_ ? Liveness::kUnknown : system_.probe_liveness(incarnation);
  }
  void remove_liveness_evidence(uint64_t incarnation) override {
    system_.remove_liveness_evidence(incarnation);
  }

 private:
  Environment& system_ = get_system_environment();
  // Later than the time that mkfs leaves in a pool that the test makes afterwards.
  const Timestamp start_time_ = system_.get_wall_time() + 3600 * kNanosecondsPerSecond;
  std::atomic<int64_t> elapsed_ = 0;
  std::atomic<bool> is_liveness_hidden_ = false;
  std::atomic<bool> should_skip_sleeps_ = false;
  std::function<void()> sleep_hook_;
};

}  // namespace poolfs::test
