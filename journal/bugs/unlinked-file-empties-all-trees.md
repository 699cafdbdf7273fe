# One unlinked file emptied its tree and a protected one

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** An open, unlinked file grew to 230 MiB under a budget of 32 MiB, and both trees lost every entry.

**Cause.** The size limit covered only named files and uploads. The emptied tree then had size 0, so any other was "more than twice as large".

**Fix.** The limit covers every file of a tree. Many small orphans would do the same, so the comparison with other trees adds the tree's orphans, which it finds in the reclaim bitmap.

**Test.** `regressions/cache/unlinked_file_empties_all_trees`, and `EvictionTest.ManyUnlinkedFilesLeaveAProtectedTree`.

**Cost.** One more scan of the bitmap, and one lookup for each orphan, when a tree has no entry left on a full pool.

**What did not work.** Counting orphans in the tree's size was rejected: each replaced entry would cause an eviction during its grace period.
