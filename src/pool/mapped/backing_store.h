#pragma once

#include <cstdint>

#include "common/result.h"

namespace poolfs {

// Extends the empty file `descriptor` to `size` zero bytes and allocates all of them, as huge pages
// where tmpfs can provide them.
Result<void> allocate_backing_store(int descriptor, uint64_t size);

}  // namespace poolfs
