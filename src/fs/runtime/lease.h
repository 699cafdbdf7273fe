#pragma once

#include "fs/runtime/volume.h"

namespace poolfs {

// For an attempt that sets a lock or a hazard slot, which other hosts ignore while this host is
// expired. After a pause, its record stays expired until the next heartbeat. This adds the record
// to the read set. If it is expired, this makes it live and retries the attempt.
Result<void> renew_expired_lease(Context& context, PartitionIndex partition);
// Call it first in such an attempt. A remote host then gets the record in the batch of the inode,
// and needs no further comparison, which it would keep losing to a writer of the file.
void prefetch_lease(Context& context);

}  // namespace poolfs
