// A file that gets its content first, and its name afterwards.
#pragma once

#include "fs/inode/open_file.h"

namespace poolfs {

// Stores the new `inode` without a link, and makes `file` refer to it.
Result<void> store_unnamed_file(Context& context, Inode& inode, OpenFile& file);
// Fails with EINVAL unless `inode` was created without a name and has never had one.
Result<void> add_first_link(Context& context, Inode& inode);

}  // namespace poolfs
