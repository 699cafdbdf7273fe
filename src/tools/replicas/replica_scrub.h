// The part of fsck that verifies both copies of each member. All other parts read the primaries.
#pragma once

#include "tools/replicas/replication_report.h"

namespace poolfs {

// Returns an error message for each running primary or backup that has damaged pages.
Result<std::vector<std::string>> scrub_replicas(const PoolUrl& url, const TokenKey& key);

// Has each copy of a member repair its damaged pages from the other. A page that is damaged in both
// is accepted if hosts verify all of its bytes. Returns a description of each change. Fails if any
// other damaged page remains.
Result<std::vector<std::string>> repair_replicas(const PoolUrl& url, const TokenKey& key);

}  // namespace poolfs
