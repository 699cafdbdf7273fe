// For which trees a file counts. A tree's usage is that of the files with a name in it, each once.
//
// Invariants:
// 1. A file counts for its record's `cache_tree`, where it has 1 + `extra_tree_link_count` names.
//    store_inode() attributes each change of that field or of the blocks.
// 2. A name in another tree counts for that tree when it is added or removed. Its file has
//    `is_shared_by_trees`, or is older than that tree.
// 3. A change that 1 and 2 cannot attribute exactly requests a recount, which also repairs the
//    records.
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// For store_inode(): adds the difference between `inode.stored_usage` and `inode.record` to the
// attempt's changes. Fails with EFBIG if the file grows beyond half of its tree's limit.
Result<void> count_usage_change(Context& context, Inode& inode);

// For store_inode(), once `inode` has a slot: records how the attempt changes the space in orphans.
void count_orphan_change(Context& context, const Inode& inode, const StoredUsage& old_usage);

// Fails with EFBIG if `block_count` exceeds half of the limit of `tree`.
Result<void> check_file_size(Context& context, uint16_t tree, uint64_t block_count);

// Returns false if `tree` has no budget.
Result<bool> check_file_blocks(Context& context, uint16_t tree, uint64_t block_count);

// For a name of `inode` in a directory of `tree`, beside `other_link_count` other names. Each
// updates the record, which the caller stores.
Result<void> count_added_name(Context& context, Inode& inode, uint16_t tree,
                              uint32_t other_link_count);
void count_removed_name(Context& context, Inode& inode, uint16_t tree, uint32_t other_link_count);

// Makes `record` count for `tree`, in which it has `name_count` names.
void set_counting_tree(InodeRecord& record, uint16_t tree, uint32_t name_count);
// Returns true if it has changed `record`, which has `name_count` names in `tree`.
bool repair_counting_tree(InodeRecord& record, uint16_t tree, uint32_t name_count);

}  // namespace poolfs
