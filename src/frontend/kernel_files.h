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
  // Whether the file is mutable, and has a descriptor or a mapping.
  virtual bool is_file_open(InodeNumber /*inode*/) { return false; }
};

}  // namespace poolfs
