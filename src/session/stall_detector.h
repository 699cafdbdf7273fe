// Notices that a partition has stopped answering, as it does during a failover. A host has few
// writers, so the operations that need that partition wait without one.
//
// A wrong result only delays an operation.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>

#include "common/os/environment.h"
#include "pool/partition_set.h"

namespace poolfs {

// Thread-safe. It watches one batch of each partition at a time.
class StallDetector {
  using StartTime = std::atomic<std::chrono::nanoseconds>;  // Zero without a batch.
  struct WatchEnder {
    void operator()(StartTime* start_time) const { *start_time = std::chrono::nanoseconds(); }
  };

 public:
  using Watch = std::unique_ptr<StartTime, WatchEnder>;
  struct Stall {
    const StartTime* current_start_time = nullptr;
    std::chrono::nanoseconds start_time{};

    bool is_over() const { return current_start_time->load() != start_time; }
  };

  explicit StallDetector(Environment& environment) : environment_(environment) {}

  // The result lives until the batch has ended. A batch for several partitions is not watched,
  // since it does not show which of them is slow.
  Watch watch_batch(PartitionSet partitions) {
    if (partitions.size() != 1) return nullptr;
    StartTime& start_time = start_times_[to_integer(*partitions.begin())];
    std::chrono::nanoseconds none{};
    const bool is_first = start_time.load() == none && start_time.compare_exchange_strong(
                                                           none, environment_.get_monotonic_time());
    return Watch(is_first ? &start_time : nullptr);
  }

  std::optional<Stall> find_stall(PartitionSet partitions) const {
    for (const PartitionIndex partition : partitions) {
      const StartTime& current = start_times_[to_integer(partition)];
      const std::chrono::nanoseconds start_time = current;
      if (start_time.count() != 0 && environment_.get_monotonic_time() - start_time > kMinStallTime)
        return Stall{&current, start_time};
    }
    return std::nullopt;
  }

 private:
  static constexpr std::chrono::milliseconds kMinStallTime{25};

  Environment& environment_;
  std::array<StartTime, kMaxPartitionCount> start_times_{};
};

}  // namespace poolfs
