#pragma once

#include "frontend/fuse/dentry_cache/dentry_mirror.h"
#include "frontend/fuse/protocol/request.h"
#include "poolfs/file_system.h"

namespace poolfs::fuse {

// Invariant: a directory with a mount at or below it keeps its name.
//
// When a LOOKUP of its old name fails, the kernel detaches every mount below a renamed directory.
// That LOOKUP cannot be told from one that must fail, so the rename is refused. Thread-safe.
class MountMonitor {
 public:
  MountMonitor(DentryMirror& directories, dev_t device_number)
      : directories_(directories), device_number_(device_number) {}

  // Fails with EBUSY if this host's RENAME would break the invariant.
  Result<void> check_rename(const BindingKey& source, const BindingKey& target, RenameMode mode,
                            const PrepareWait& prepare_wait);

 private:
  std::string get_path(uint64_t node_id);

  DentryMirror& directories_;
  const dev_t device_number_;
};

}  // namespace poolfs::fuse
