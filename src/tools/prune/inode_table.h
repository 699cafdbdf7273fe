// The inodes of the pool's table, which a scan finds however they move.
#pragma once

#include <unordered_map>

#include "tools/prune/scanned_tree.h"

namespace poolfs::prune {

using InodeVersions = std::unordered_map<InodeNumber, InodeVersion>;

// Returns what FileSystem::list_inode_versions() selects for `query` in all buckets.
Result<InodeVersions> scan_inode_table(const DirectoryHandle& root, const InodeQuery& query,
                                       size_t thread_count);
// Of all directories of the pool.
Result<uint64_t> load_move_count(const DirectoryHandle& root);

// True if `tree` lacks files of a directory that is in `earlier_versions`, and that is below the
// root of `tree` in `versions`, and not hidden by a mount.
bool lacks_directory(const ScannedTree& tree, const InodeVersions& earlier_versions,
                     const InodeVersions& versions);

}  // namespace poolfs::prune
