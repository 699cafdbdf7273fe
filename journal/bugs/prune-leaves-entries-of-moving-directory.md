# `prune --max-age` and `--max-size` exited with 0 and left a moving directory

**Who found it.** Independent testing of [the check for missed directories](../cache/prune-by-tree-index.md).

| How it showed | Cause |
|---|---|
| A directory of 1,000 expired entries was renamed every 10 ms, and kept them all in 14 of 16 runs | A directory of more than 512 files is opened again to read them. It counted as scanned although that open had failed |
| A directory of 5 entries kept moving, and kept entries in 216 of 1,999 runs | One loop scanned again for missed victims, and a second one for missed directories. The second ignored the victims that its own evictions had missed |

**Fix.** One loop ends only when the latest scan has missed neither. A directory that vanishes before its files are read counts as missed.

**Rejected.** Calling the first loop from the second. The first can end with a scan that it does not evict from, and the second would then accept that scan for a directory that only it has found.

**Wrong guess.** I expected a rename within one parent to be missing from the move count, and added a condition for it. Every rename of a directory counts, so I removed the condition.

**Tests.** `PruneMoveTest.MaxAgeRemovesLargeDirectoryThatIsMovedAfterSeveralListings` and `MaxAgeRemovesMissedDirectoryThatIsMovedBeforeEviction`.
