# A file that was older than its tree disabled the budget

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** A log grew to 100 MiB and was removed. The size was then negative.

**Cause.** Its growth counted for no tree, and its removal for this one. Any other change by name, such as `O_TRUNC`, subtracted it too.

**Fix.** A recount, which `cache create` runs, stores the tree in each such file. Only the removal of a name subtracts.

**Test.** `regressions/cache/file_older_than_tree_disables_budget`, and `TreeUsageTest`, which compares every size with a walk after seeded random operations.

**Cost.** `cache create` commits once for each 32 older files.

**What did not work.** Storing the tree at the first change by name would miss a descriptor that is already open, as that of a log is.
