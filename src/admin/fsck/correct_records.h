#pragma once

#include "host/worker/worker.h"

namespace poolfs {

// The body of a transaction. Replaces one record with a flipped bit by a corrected copy: that of
// `slot`, or else an extent node or the shard table of its inode. Returns false if there is none.
// It changes an extent node only if `corrects_nodes`.
Result<bool> correct_one_record(Worker& worker, SlotIndex slot, bool corrects_nodes);

}  // namespace poolfs
