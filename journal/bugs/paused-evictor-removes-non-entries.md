# A paused evictor removed files that were no entries any more

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** A host that was stopped during an eviction removed 32 files after `cas` had been renamed to `saved`.

**Cause.** R2. The names of the directories and the tree's budget were only compared, so the same held for `--max-size none`.

**Fix.** The removal writes a path guard of the tree's root and of each directory that its classification used. A new budget writes all guards of the root.

**Test.** `RemovalRaceTest` pauses the remover at each pool access. `r02-eviction-only-compares-path.patch`; `regressions/cache/paused_evictor_removes_non_entries`.

**Cost.** One more word in a group for each directory of a layout.

**What did not work.** The first version had one global guard word. It made every two removals of the pool conflict, and every rename of a directory with them. The path guards of publications already do the job.
