#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// Checks and stores `update`. With `is_open_for_writing`, a new size needs no permission.
Result<void> apply_update(Context& context, Inode& inode, const AttributeUpdate& update,
                          bool is_open_for_writing);

// Stores an inode whose content has changed.
Result<void> store_modified_inode(Context& context, Inode& inode);

// Call after a commit that may have stored `time` as the modification time of the file `number`.
// If a remote host commits with its first batch after a pause that has stopped its clocks, only the
// reply shows that `time` is outdated. This then stores the current time, unless the file has
// another one, and returns it. Otherwise it returns `time`.
Timestamp renew_outdated_modify_time(Volume& volume, const Caller& caller, InodeNumber number,
                                     Timestamp time);

}  // namespace poolfs
