// The part of fsck that verifies both copies of each member. All other parts read the primaries.
#pragma once

#include "tools/replicas/replication_report.h"

namespace poolfs {

// Returns an error message for each running primary or backup that has damaged pages.
Result<std::vector<std::string>> scrub_replicas(const PoolUrl& url, const TokenKey& key);

// Has the backup of each member with damaged pages catch up again, which repairs each copy from the
// other. Returns a description of each change. Fails if such a member has no backup.
Result<std::vector<std::string>> repair_replicas(const PoolUrl& url, const TokenKey& key);

}  // namespace poolfs
