# `prune --created-*` missed an entry whose directory moved through new parents

**Who found it.** Independent testing of [the fix of a false failure](prune-fails-beside-unrelated-directory-rename.md), which had removed an incidental protection against it. Version 1.1 had it too.

**How it showed.** Another host kept moving a directory into a newly created parent. Root's `prune` exited with 0 and left its entry in 18 of 38 rounds.

**Cause.** The table scan is no snapshot, so it could list the moved directory but not its parent. A chain of parents that ended there counted as outside the tree.

**Fix.** Such a chain counts as inside, unless it ends at the root or in the base image.

**Cost.** Further scans, and at last exit status 1, also if such moves go on outside the tree. For a user, every ancestor of another user is unlisted, so moves in a home directory suffice.
Independent testing showed that: `access/user_prune_fails_beside_moves_in_own_home` failed until [the tree index](../cache/prune-by-tree-index.md) decided.

**Still open.** A user's table scan omits other users' directories, so it misses the user's own entry in such a directory that keeps moving, in 101 of 103 rounds. Listing them would reveal their activity; no other fix was tried.

**Test.** `operations/prune_misses_directory_moved_through_new_parents`. `operations/user_prune_misses_own_entry_in_moved_directory` failed until then too.
