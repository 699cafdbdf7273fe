#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// Frees an orphan that no host has open, as far as one transaction can. Returns true if it is gone.
// Otherwise it is marked kDeleting, and any host can continue.
Result<bool> free_orphan(Context& context, Inode& inode);

}  // namespace poolfs
