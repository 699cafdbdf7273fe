// A primary verifies the pages of a load, and repairs them from its backup. It skips that for a
// read of records or data blocks, which hosts verify (rule 20 of docs/internals/replication.md).
#pragma once

#include "pool/pool.h"

namespace poolfs {

// Returns loads that together access every page of the kRead operations in `batch`. All of them
// load to `output`.
std::vector<PoolOperation> make_page_loads(std::span<const PoolOperation> batch, Word& output);

}  // namespace poolfs
