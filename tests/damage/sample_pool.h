#pragma once

#include "damage/buffer_pool.h"

namespace poolfs::test {

// Returns a pool of 3 MiB with every kind of structure, the same for each call. It is a snapshot:
// hosts 0 and 1 have joined, host 1 holds locks and two orphans open, and the rename of
// "moves/source" to "moves/target" has committed but still has its write intents. File content is
// printable ASCII, which no record is. Without checksums, damage reaches the decoders and the
// structural checks.
PoolContent make_sample_pool(bool has_checksums = false);

// Returns `size` printable bytes that name `label` and their own offset.
std::string make_sample_content(std::string_view label, size_t size);

}  // namespace poolfs::test
