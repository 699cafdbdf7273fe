// Keeps a budget and `prune` from removing a file that is open at their commit (R2).
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// An open commits nothing, so it cannot fail a removal that has scanned the hazard slots. Therefore
// a remover first commits an *eviction mark* to the file's record, then scans, and then removes the
// file only if it still has that mark. An open validates the record after it has set its hazard
// slot (R9). So either the scan finds that slot, or the open finds the mark, and clears it.
//
// Returns the mark of `inode`, which it stores if there is none. Marks are random, so that a
// paused remover does not take a later mark for its own.
Result<uint32_t> mark_for_eviction(Context& context, Inode& inode);

}  // namespace poolfs
