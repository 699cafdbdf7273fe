# Linked entries escaped the budget

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** 128 MiB stayed under a budget of 16 MiB.

**Cause.** `link` assigned no tree, but the later removal was subtracted.

**Fix.** See [hard links](hard-links-make-eviction-empty-the-tree.md). A link of an oversized file now gives EFBIG, as its rename does.

**Test.** `regressions/cache/linked_entries_escape_budget`, and `TreeUsageTest`, which compares every size with a walk after seeded random operations.
