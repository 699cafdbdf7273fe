#pragma once

#include "common/os/mapped_memory.h"

namespace poolfs {

// Proves that a running thread has left the kernel, which /proc cannot. A timer samples the thread,
// and the kernel records only the samples that have interrupted user mode.
class UserModeProbe {
 public:
  // Fails unless the daemon may trace the thread, and runs as root or with a
  // kernel.perf_event_paranoid of at most 2.
  static Result<UserModeProbe> start(uint32_t thread_id);

  bool has_seen_user_mode() const;

 private:
  explicit UserModeProbe(MappedMemory ring) : ring_(std::move(ring)) {}

  MappedMemory ring_;  // Keeps the event alive.
};

}  // namespace poolfs
