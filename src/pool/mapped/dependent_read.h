// Pointer chasing within one batch. It knows nothing of what the pointers mean.
#pragma once

#include "pool/pool.h"

namespace poolfs {

// For the dependent operation batch[index], whose predecessors have run: sets its resolved range,
// and returns the kRead or kLoad of that range. Accepts any Dependency, and any alignment of it.
PoolOperation resolve_dependency(std::span<PoolOperation> batch, size_t index, uint64_t pool_size);

}  // namespace poolfs
