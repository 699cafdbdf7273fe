#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// Checks and stores `update`. With `is_open_for_writing`, a new size needs no permission.
Result<void> apply_update(Context& context, Inode& inode, const AttributeUpdate& update,
                          bool is_open_for_writing);

// Stores an inode whose content has changed.
Result<void> store_modified_inode(Context& context, Inode& inode);

}  // namespace poolfs
