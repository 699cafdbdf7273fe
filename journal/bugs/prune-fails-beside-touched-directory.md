# `prune --created-*` failed beside `utime` of a directory

**Who found it.** Independent testing of [the previous fix](prune-misses-repeatedly-moved-entry.md). No release had it.

**How it showed.** With a matching file outside the tree, and a loop of `utime` or `chmod` on a directory in it, the exit status was 1, although no entry remained.

**Cause.** Each new change time of a directory counted as a move.

**Fix.** The table scan also returns the pool's count of directory moves. If that is unchanged, the change times of directories are ignored.

**Limits.** The status is still 1 if a matching file elsewhere is linked during each scan. Moves of other directories needed [a further fix](prune-fails-beside-unrelated-directory-rename.md).

**Test.** `regressions/operations/prune_by_origin_fails_beside_touched_directory`.
