#pragma once

#include <memory>

#include "common/os/environment.h"
#include "pool/mapped/mapped_pool.h"

namespace poolfs {

// Clears the superblock of the pool that a device holds, if it holds one, so that it can be
// formatted. Fails with EBUSY, and leaves the pool usable, unless R10 proves for each host record
// that no store of its owner can still arrive. A heartbeat proves nothing: a paused host can resume
// in the middle of a copy at any time.
Result<void> invalidate_pool(const std::shared_ptr<MappedPool>& pool, Environment& environment);

}  // namespace poolfs
