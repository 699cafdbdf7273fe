// R6 in a distributed directory, where kInvalidating is a *barrier*. specs/directory_barrier.pml
// models it.
//
// 1. The commit that changes the attributes sets kInvalidating in all copies.
// 2. Each copy's shards and path guards are written, which fails the operations in flight there.
//    The copy records that, together with its shard versions.
// 3. One commit clears the flag in all copies, and requires that each has had step 2.
//
// Nobody uses a flagged copy, so no change under the old attributes commits after a use of the new
// ones. No name changes between the last step 2 and step 3, so the recorded shard versions are a
// snapshot version. Any host can take steps 2 and 3, and no host can undo another's step.
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// One attempt of RetryAction::kFinishInvalidating for the flagged `directory`. It waits briefly for
// the host that has begun the barrier, or else takes as many steps as it can.
Result<void> advance_barrier(Context& context, const Inode& directory);

}  // namespace poolfs
