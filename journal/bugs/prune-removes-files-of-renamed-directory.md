# `prune` emptied a directory that had been moved out of the cache

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** After `mv cache/cas archive/saved`, a running `prune` removed 29,300 files there.

**Cause.** Only the scan classified a name. It also took the names of the top two directories from the caller's path, which a bind mount changes.

**Fix.** The transaction that removes the name classifies it again, finds the pruned directory among its ancestors, and writes their path guards. Beyond 32 levels it writes the directory move word instead, whose value now counts the moves. The names come from the pool.

**Test.** `RemovalRaceTest` pauses the remover at each pool access. `r02-prune-only-compares-path.patch`; `regressions/cache/prune_removes_files_of_renamed_directory`.

**Cost.** One word for each level. An *empty* directory that `prune` has chosen is still removed by `rmdir`, also after a move.

**What did not work.** The first version used only stored short names. A directory of the base image has none, so an `objects` there would have lost its protection. Such a name is now found by listing the parent.
