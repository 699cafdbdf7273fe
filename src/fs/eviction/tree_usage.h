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

#include "fs/eviction/tree_walker.h"
#include "fs/inode/inode.h"

namespace poolfs {

// For a name of `inode` in a directory of `tree`, beside `other_link_count` other names. Each
// updates the record, which the caller stores.
Result<void> count_added_name(Context& context, Inode& inode, uint16_t tree,
                              uint32_t other_link_count);
void count_removed_name(Context& context, Inode& inode, uint16_t tree, uint32_t other_link_count);

// Restores 1 and 2 for `files`, which a walk of `tree` has counted since `start_time`.
Result<void> repair_file_trees(Volume& volume, const std::stop_token& stop_token, uint16_t tree,
                               Timestamp start_time, std::vector<CountedFile> files);

}  // namespace poolfs
