// Cache trees. See journal/cache-trees.md.
//
// Invariants:
// 1. A directory's `cache_tree` changes only from 0, and with kRestamping (R6). So a lane covers it
//    for every change of that directory's entries (R2).
// 2. A directory whose `cache_tree` is neither 0 nor its parent's is the root of that tree. The
//    tree's CacheTreeRecord exists exactly as long as the root has a name.
// 3. A directory with `cache_tree` 0 whose parent is in a tree keeps that parent. Otherwise it
//    could move from a directory that create_cache_tree() has not listed into one that it has.
// 4. kImmutable is never cleared. Setting it and every change of a file's size or bytes list the
//    inode's table slot, so a change that has not seen the flag cannot commit after it.
#pragma once

#include "fs/inode.h"

namespace poolfs {

// Fails with EXDEV if moving `directory` from `old_parent` to `new_parent` violates 2 or 3.
Result<void> check_cache_tree_boundary(const Inode& directory, const Inode& old_parent,
                                       const Inode& new_parent);
// Updates the record of `inode`, which is no directory, for a rename into `new_parent`. Returns
// true if it has changed.
bool assign_cache_tree(Inode& inode, const Inode& new_parent);
// For an attempt that removes the name of `inode` in `parent`: frees the index of a tree's root.
Result<void> release_cache_tree(Context& context, const Inode& inode, const Inode& parent);

}  // namespace poolfs
