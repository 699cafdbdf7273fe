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

#include <unordered_map>

#include "fs/eviction/tree_walker.h"
#include "fs/inode/inode.h"

namespace poolfs {

// For a name of `inode` in a directory of `tree`, beside `other_link_count` other names. Each
// updates the record, which the caller stores.
Result<void> count_added_name(Context& context, Inode& inode, uint16_t tree,
                              uint32_t other_link_count);
void count_removed_name(Context& context, Inode& inode, uint16_t tree, uint32_t other_link_count);

// A walk can miscount the names of a file that changes meanwhile. An old change time does not
// exclude that, since a commit can follow its timestamp by any delay. So the first walk only
// records the change times of the files whose counts differ, and a second one corrects the files
// that still have them.
struct ChangeTimes {
  std::unordered_map<InodeNumber, Timestamp> times;
  bool is_complete = false;  // The first walk has ended.
};

// Restores 1 and 2 for `files`, which a walk of `tree` has counted.
Result<void> repair_file_trees(Volume& volume, const std::stop_token& stop_token, uint16_t tree,
                               ChangeTimes& change_times, std::vector<CountedFile> files);

// Restores 1 for the files that count for `tree` without a name in it, and that no walk reaches. A
// recount must follow. Scans the table twice, unless the tree's record has `has_verified_files`.
Result<void> detach_external_files(Volume& volume, const std::stop_token& stop_token,
                                   uint16_t tree);
// Does nothing if `tree` has no record.
Result<void> store_has_verified_files(Context& context, uint16_t tree, bool has_verified_files);

}  // namespace poolfs
