# `prune --created-*` can fail beside the rename of an unrelated directory

**Who found it.** Independent testing of [an earlier fix](bug-prune-fails-beside-touched-directory.md). No release had it.

**How it shows.** A matching file is outside the tree. Another host keeps setting the times of a directory in the tree, and renaming one outside it. 10 of 10 runs exited with status 1, although they left no matching entry.

**Cause.** The count of directory moves is that of the whole pool. Once it changes, each new change time of a directory in the tree counts as a move.

**Rejected.** Comparing each directory's parent: a directory that moves away and back has the same one, so a poisoned entry could remain with exit status 0.

**Open.** A fix needs a count of moves for each directory, which the format lacks.

**Test.** `regressions/operations/prune_by_origin_fails_beside_unrelated_directory_rename`, expected to fail.
