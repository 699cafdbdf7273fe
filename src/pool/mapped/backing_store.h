#pragma once

#include <cstdint>

#include "common/result.h"

namespace poolfs {

// Extends the file `descriptor` from `old_size` to `size` with zero bytes and allocates all of
// them, as huge pages where tmpfs can provide them.
Result<void> allocate_backing_store(int descriptor, uint64_t size, uint64_t old_size = 0);
// Allocates the holes of a sparse copy, since a store into one raises SIGBUS on a full file system.
Result<void> allocate_holes(int descriptor, const std::string& location);
// True for a regular file whose file system is not in memory.
Result<bool> is_on_disk(int descriptor);

}  // namespace poolfs
