// Restores the invariants of fs/inode/file_usage.h for the files that a walk or a scan finds.
#pragma once

#include <unordered_map>

#include "fs/eviction/tree_walker.h"
#include "fs/inode/inode.h"

namespace poolfs {

// A walk can miscount the names of a file that changes meanwhile. An old change time does not
// exclude that, since a commit can follow its timestamp by any delay. So the first walk only
// records the change times of the files whose counts differ, and a second one corrects the files
// that still have them.
struct ChangeTimes {
  std::unordered_map<InodeNumber, Timestamp> times;
  bool is_complete = false;  // The first walk has ended.
};

// Restores invariants 1 and 2 for `files`, which a walk of `tree` has counted.
Result<void> repair_file_trees(Volume& volume, const std::stop_token& stop_token, uint16_t tree,
                               ChangeTimes& change_times, std::vector<CountedFile> files);

// Restores invariant 1 for the files that count for `tree` without a name in it, and that no walk
// reaches. A recount must follow. Scans the table twice, unless the tree's record has
// `has_verified_files`.
Result<void> detach_external_files(Volume& volume, const std::stop_token& stop_token,
                                   uint16_t tree);
// Does nothing if `tree` has no record.
Result<void> store_has_verified_files(Context& context, uint16_t tree, bool has_verified_files);

}  // namespace poolfs
