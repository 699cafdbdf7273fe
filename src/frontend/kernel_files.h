#pragma once

#include "poolfs/types.h"

namespace poolfs {

// What the kernel of a mount holds of regular files, for calls that bypass it. This base class is a
// kernel that holds nothing. Thread-safe.
class KernelFiles {
 public:
  virtual ~KernelFiles() = default;

  // A writable mapping may have stores that are not in the pool yet.
  virtual bool has_mappings() { return false; }
  virtual bool has_mapping(InodeNumber /*inode*/) { return false; }
  virtual bool has_record_lock(InodeNumber /*inode*/) { return false; }
  virtual bool reports_birth_times() { return false; }
};

}  // namespace poolfs
