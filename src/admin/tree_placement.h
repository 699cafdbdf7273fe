#pragma once

#include "poolfs/admin.h"

namespace poolfs {

// True if `pool` is partitioned, and every path to `directory` needs one fixed partition.
Result<bool> needs_fixed_partition(const std::shared_ptr<Pool>& pool, InodeNumber directory);

}  // namespace poolfs
