// Lets at most one slow machine of a pool be excluded (rule 22 of docs/internals/replication.md).
#pragma once

#include "tools/replicas/replication_report.h"

namespace poolfs {

// Fails with EAGAIN, and names the obstacle, unless the process `suspect_id` is the only slow or
// failed one in `members`. Fetch those after the own status names the suspect: of two replicas with
// different suspects, at least one then sees the other's.
Result<void> check_exclusion(std::span<const MemberReport> members, uint64_t suspect_id);

}  // namespace poolfs
