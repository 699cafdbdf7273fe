#pragma once

#include <chrono>
#include <cstdint>
#include <memory>

#include "common/result.h"
#include "poolfs/types.h"

namespace poolfs {

// Held by a host while it may store to the pool. Only destruction or process exit releases it.
class LivenessLock {
 public:
  virtual ~LivenessLock() = default;
};

enum class Liveness {
  kUnknown,  // The process runs on another machine, or left no evidence.
  kRunning,  // It may be paused.
  kGone,
};

// Everything that the library takes from its machine, so that a simulator can replace it.
// Thread-safe.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual Timestamp get_wall_time() = 0;
  virtual std::chrono::nanoseconds get_monotonic_time() = 0;
  virtual uint64_t generate_random() = 0;
  virtual void sleep_for(std::chrono::nanoseconds duration) = 0;

  virtual Result<std::unique_ptr<LivenessLock>> acquire_liveness_lock(uint64_t incarnation) = 0;
  virtual Liveness probe_liveness(uint64_t incarnation) = 0;
  // Deletes the evidence for an incarnation whose host record has been recovered.
  virtual void remove_liveness_evidence(uint64_t incarnation) = 0;
};

Environment& get_system_environment();

}  // namespace poolfs
