// What operations on files need to know of budgets.
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// For store_inode(): adds the difference between `inode.stored_usage` and `inode.record` to the
// attempt's changes. Fails with EFBIG if the file grows beyond half of its tree's limit.
Result<void> count_usage_change(Context& context, Inode& inode);

// Fails with EFBIG if `block_count` exceeds half of the limit of `tree`.
Result<void> check_file_size(Context& context, uint16_t tree, uint64_t block_count);

// Fails with EINVAL if `max_size` is too small for one write.
Result<void> check_budget(uint64_t max_size);
// Recounts the tree of `directory`, and then stores its label and its budget.
Result<void> update_tree_records(Volume& volume, const Caller& caller, InodeNumber directory,
                                 const CacheTreeOptions& options);
// Fails with EINVAL if `directory` is, or would become, a part of a tree with another root.
Result<void> check_may_have_budget(Context& context, InodeNumber directory);

// Returns false if `tree` has no budget.
Result<bool> check_file_blocks(Context& context, uint16_t tree, uint64_t block_count);

}  // namespace poolfs
