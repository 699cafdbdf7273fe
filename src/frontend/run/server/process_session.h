#pragma once

#include "common/traffic_meter.h"
#include "frontend/run/authorization/reachable_directories.h"
#include "frontend/run/client/shared_memory.h"
#include "frontend/run/server/call_counts.h"
#include "frontend/run/server/executor.h"

namespace poolfs::run {

// Returns 63 bits from the kernel's generator.
uint64_t generate_secret();

// The daemon's state for one process, and the checks of its requests. Thread-safe, but calls of
// serve_request() must not overlap.
class ProcessSession {
 public:
  ProcessSession(FileSystem& file_system, KernelFiles& kernel, Caller caller);

  const Caller& get_caller() const { return executor_.get_caller(); }
  // Until then, every call falls back.
  void grant_access() { is_granted_ = true; }

  // Runs the request in `slot`, and stores its result.
  void serve_request(Slot& slot);
  void add_call_counts(CallCounts& total) const;

 private:
  Result<int64_t> run_call(Slot& slot, const RpcRequest& request);

  const Executor executor_;
  TrafficMeter& traffic_meter_;
  std::atomic<bool> is_granted_ = false;
  ReachableDirectories directories_;
  std::array<std::atomic<uint64_t>, kOperationCount> served_counts_{};
  std::array<std::atomic<uint64_t>, kOperationCount> fallback_counts_{};
};

}  // namespace poolfs::run
