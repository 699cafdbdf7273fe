# Idle hosts scanned a tree without entries for ever

**Who found it.** Independent testing of the system's limits.

**How it showed.** Files that were no entries exceeded their tree's budget. Each host that had stored one entry then read 0.95 MB/s for 10,000 files, without end.

**Cause.** A sample that evicted nothing was repeated every 2 s.

**Fix.** The interval grows eightfold, up to 5 minutes. With doubling, the test failed once on a loaded machine (840 kB/s after 50 s): each recount of another host restarts the intervals, and doubling needs five walks to reach a minute. It starts anew when the host changes the tree, when any host evicts from it, and after a recount, which follows each change of its rules. The plan was to compare the tree's usage, but the reservations of the other idle hosts change that. A [uniform sample](../cache/eviction-cutoff.md) of such a tree is a whole walk, so even a busy host pauses for 20 µs per file after one that has found too few entries.

**Test.** `limits/idle_hosts_rescan_tree_without_entries`.

**Cost.** An excess of open files can stay for up to 5 minutes after they are closed, if no host writes to the tree.
