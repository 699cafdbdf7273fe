#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// True if `file` has the content, owner, mode and modification time that the base image gives it,
// and no extended attribute. Its links and uses may have changed.
Result<bool> is_unchanged_base_file(Context& context, const Inode& file);

}  // namespace poolfs
