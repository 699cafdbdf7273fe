// Identifies a superblock of this machine, and finds evidence that one is gone. The exit of its
// daemon is no evidence, since a disconnected mount keeps its cached names.
#pragma once

#include <sys/types.h>

#include "format/image_record.h"

namespace poolfs {

// Returns a holder without a superblock.
Result<ImageHolder> identify_machine();
Result<ImageHolder> identify_superblock(dev_t device);
// True if `holder` is from an earlier boot of the machine of `observer`, which is this one, or is a
// superblock that this kernel has destroyed.
bool is_holder_gone(const ImageHolder& holder, const ImageHolder& observer);

}  // namespace poolfs
