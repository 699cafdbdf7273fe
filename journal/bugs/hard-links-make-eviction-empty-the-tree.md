# Hard links made eviction empty a tree

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** An excess of 6 MiB evicted 35 MiB.

**Cause.** A file counted for its tree while it had a name anywhere.

**Fix.** The record counts its names in its tree, and leaves the tree with the last. Every link, unlink and rename goes through the two functions of `tree_usage.h`.

**Test.** `regressions/cache/hard_links_make_eviction_empty_the_tree`, and `TreeUsageTest`, which compares every size with a walk after seeded random operations.

**Cost.** Three bytes of an unused field of the record. A write to a file with names in two trees, or a third name of it, causes a recount of all trees.

**What did not work.** Leaving the tree at any unlink, as the report proposed, would lose each file that is published by `link` and `unlink` within the tree. Counting the names *outside* would be wrong for every existing record, whose field is 0.
