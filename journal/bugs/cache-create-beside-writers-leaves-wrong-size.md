# `cache create` beside writers left a wrong size

**Who found it.** Independent testing of recent fixes.

**How it showed.** 45 s after two writers had stopped, `status` was off by 3 or 4 files, in two of three runs.

**Cause.** Only an automatic count was [repeated once the tree was idle](tree-size-stays-wrong-after-writes.md).

**Fix.** The count of `cache create` is repeated in the same way.

**Test.** `regressions/operations/cache_create_beside_writers_leaves_wrong_size`. It needs a race to show the bug.

**Cost.** One or two more walks after each `cache create`, within the limit for automatic recounts.

**Limit.** A process that is killed before the tree is idle does not repeat its count. One that exits [hands it over](tree-size-stays-wrong-after-counting-host-unmounts.md).
