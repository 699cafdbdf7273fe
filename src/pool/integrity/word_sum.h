#pragma once

#include <span>

#include "pool/pool.h"

namespace poolfs {

// Returns the sum of a hash of each word of `bytes`, which are the words at `offset`. The hash is
// the mixing step of XXH3, with keys that depend on the word's offset. A concurrent store to
// `bytes` only makes the result differ from the expected sum.
uint64_t compute_sum(PoolOffset offset, std::span<const std::byte> bytes);

}  // namespace poolfs
