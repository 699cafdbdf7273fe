#pragma once

#include "pool/pool.h"
#include "tools/replicas/replication_report.h"

namespace poolfs {

// Fails with EBUSY unless the arbiters of each replica support the highest level of this program.
Result<void> check_arbiter_levels(std::span<const MemberReport> members);

// Raises the active level of `pool` to the highest level of this program, and returns the previous
// one. `members` reports the servers of a remote pool. Fails with EBUSY, and names a server or a
// host, unless all of them support that level.
Result<uint32_t> activate_highest_level(const std::shared_ptr<Pool>& pool,
                                        std::span<const MemberReport> members);

}  // namespace poolfs
