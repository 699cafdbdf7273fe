// Creates a partitioned pool whose members are on different machines. Only the first machine has
// the base image, so each machine creates empty members, and the first formats them through their
// servers. Until it has finished, the level word makes every host refuse the pool.
#pragma once

#include "pool/pool.h"
#include "poolfs/make_pool.h"

namespace poolfs {

// Creates member 0. make_empty_member() creates the others from its superblock.
Result<void> make_unformatted_member(const std::filesystem::path& path,
                                     const MakePoolOptions& options);
Result<bool> is_pool_unformatted(Pool& first_member);
// `is_zero_filled` is false if an earlier call may have been interrupted.
Result<void> format_served_pool(const std::shared_ptr<Pool>& pool, const MakePoolOptions& options,
                                bool is_zero_filled);

}  // namespace poolfs
