#pragma once

#include <mutex>
#include <optional>

#include "common/os/child_process.h"
#include "frontend/mount_api/ioctl.h"

namespace poolfs::fuse {

// Lets one process at a time replace this daemon. The claim ends with that process. Thread-safe.
class SuccessorClaim {
 public:
  // Answers kClaimMountIoctl. `pid` is the successor's, in the daemon's PID namespace.
  Result<DaemonInfo> grant_claim(pid_t pid, uint64_t pool_id);

 private:
  std::mutex mutex_;
  std::optional<ProcessHandle> successor_;
};

}  // namespace poolfs::fuse
