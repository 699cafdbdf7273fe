# `prune --created-*` did not verify a tree without subdirectories

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A matching entry that was renamed every 2 ms remained after exit status 0, in 40 of 40 runs. So did one that a bind mount hid. One empty subdirectory made both results right.

**Cause.** The [verification by the table](../cache/prune-by-tree-index.md) was skipped for a single directory, since no entry can move between directories there. A rename or a mount hides an entry all the same.

**Fix.** Every run with an origin filter verifies. A flat directory now costs the second scan and the table scans too.

**Test.** `operations/prune_by_origin_misses_hidden_entry_in_flat_tree`.
