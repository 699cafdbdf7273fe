// The options with which `serve --machines` has created a pool, as the superblock records them.
// It takes the same options at every start, and must not ignore a change of them.
#pragma once

#include "format/superblock.h"
#include "poolfs/make_pool.h"

namespace poolfs {

// The caller updates the checksum.
void record_creation_options(Superblock& superblock, const MakePoolOptions& options);

// Fails with EINVAL, and names the option and the pool's value, if `options` has a value that is
// neither the default nor the recorded one. It compares paths, and not what they contain. A pool
// without a record passes.
Result<void> check_creation_options(const Superblock& superblock, const MakePoolOptions& options);

}  // namespace poolfs
