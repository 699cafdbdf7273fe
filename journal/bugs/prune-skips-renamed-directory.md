# `prune` exited with 0 but skipped a renamed directory

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Directories were renamed between the scan and the removal. `--created-by` left over 300 of 1,600 entries, and `--max-size` and `--max-age` missed their targets.

**Cause.** An entry that was missing at its old path counted as removed by another pruner.

**Fix.** After such an entry, `prune` scans again, and continues if it finds one of those inodes. A directory that vanishes during the first scan causes a second one too.

**Test.** `PruneRaceTest.RenameOfADirectoryAfterTheScanSavesNoEntry`.

**Cost.** One more scan when another pruner or a budget has removed a victim first.

**Rejected.** Counting each missing entry as an unmet target. Two pruners of a busy cache would then exit with 1.
