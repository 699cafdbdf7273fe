#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// Returns `directory` and its ancestors up to the root. Another host can move one of them just
// before the commit, unless the attempt adds the directory move word to its write set (R2).
Result<std::pmr::vector<InodeNumber>> load_ancestors(Context& context, const Inode& directory);

}  // namespace poolfs
