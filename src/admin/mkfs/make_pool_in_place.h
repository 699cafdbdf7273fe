#pragma once

#include "pool/mapped/mapped_pool.h"
#include "poolfs/make_pool.h"

namespace poolfs {

// What make_pool() does for a DAX device, which cannot be replaced atomically. Every check precedes
// the first write, but a failure during the copy leaves `pool` without a file system.
Result<void> make_pool_in_place(const std::shared_ptr<MappedPool>& pool,
                                const MakePoolOptions& options);

}  // namespace poolfs
