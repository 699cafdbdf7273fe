#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

namespace poolfs::fuse {

// Binds the thread that reads /dev/fuse to the CPU of the calling thread during a burst, which is a
// sequence of requests between one caller and one reader. The two alternate, so this saves waking
// an idle CPU twice for each request. A bound reader has SCHED_IDLE, without which each reply moves
// the caller away. So record requests only while SchedulingPolicy::has_max_nice().
//
// While the caller computes, a bound reader cannot serve other programs. So a monitor thread ends
// the binding if a request stays queued. Thread-safe. See journal/mount-speed.md.
class ReaderAffinity {
 public:
  // A shorter burst would not repay the migration.
  static constexpr uint64_t kMinRequestCount = 32;
  // After another caller has ended a burst whose reader was bound.
  static constexpr std::chrono::milliseconds kSuspension{250};

  explicit ReaderAffinity(std::function<bool()> has_queued_request);

  // A reader calls this for each request. `caller_id` is the thread ID in its header.
  void record_request(pid_t reader_id, uint32_t caller_id);
  // Restores the reader's affinity. A reader calls this before it creates a thread or ends.
  void end_burst();
  bool is_bound() const { return bound_cpu_index_ >= 0; }
  // Must precede the end of the readers, since the monitor may be waiting for a caller.
  void stop_monitor() { monitor_thread_ = {}; }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::microseconds kCheckInterval{60};
  // The checks without a new request that end a burst, if a request is queued and if none is.
  static constexpr int kMaxStalledCheckCount = 3;
  static constexpr int kMaxIdleCheckCount = 8;

  struct Burst {
    pid_t reader_id = 0;
    uint32_t caller_id = 0;
    uint64_t request_count = 0;
    int idle_check_count = 0;
    bool was_bound = false;
  };

  void monitor_bursts(const std::stop_token& stop_token);
  // These require `mutex_`. Only the monitor passes a `cpu_index`, and itself avoids that CPU.
  // Without an allowed one, the reader may use every CPU.
  void bind_reader(std::optional<int> cpu_index);
  void reset_burst();

  const std::function<bool()> has_queued_request_;
  std::mutex mutex_;
  std::condition_variable_any burst_started_;
  Burst burst_;
  Clock::time_point resume_time_{};
  std::atomic<int> bound_cpu_index_ = -1;
  std::jthread monitor_thread_;
};

}  // namespace poolfs::fuse
