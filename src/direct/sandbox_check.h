#pragma once

#include <sys/types.h>

#include <mutex>

#include "common/file_descriptor.h"
#include "common/result.h"
#include "poolfs/file_system.h"

namespace poolfs::direct {

// A grant covers everything below its directory. That is too much for a thread from which another
// mount hides a part, or which a Landlock or seccomp sandbox restricts. Thread-safe.
class SandboxCheck {
 public:
  SandboxCheck(FileSystem& file_system, dev_t device)
      : file_system_(file_system), device_(device) {}

  // Fails also if /proc does not tell. The thread waits for a FUSE reply.
  Result<void> check_grant(uint32_t thread_id, InodeNumber directory,
                           const std::stop_token& stop_token);

 private:
  // The paths in the pool on which something is mounted.
  using CoveredPaths = Result<std::vector<std::string>>;

  CoveredPaths find_covered_paths(uint32_t thread_id);
  CoveredPaths read_covered_paths(const std::string& mount_table_path) const;

  FileSystem& file_system_;
  const dev_t device_;
  std::mutex mutex_;  // Guards the members below, which are for the daemon's mount namespace.
  FileDescriptor own_mount_table_;
  CoveredPaths own_covered_paths_;
};

}  // namespace poolfs::direct
