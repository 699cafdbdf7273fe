// Checks and stores the budget of a cache tree.
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// Fails with EINVAL if `max_size` is too small for one write.
Result<void> check_budget(uint64_t max_size);
// Recounts the tree of `directory`, and then stores its label and its budget.
Result<void> update_tree_records(Volume& volume, const Caller& caller, InodeNumber directory,
                                 const CacheTreeOptions& options);
// Fails with EINVAL if `directory` is, or would become, a part of a tree with another root.
Result<void> check_may_have_budget(Context& context, InodeNumber directory);

}  // namespace poolfs
