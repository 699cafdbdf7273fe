# A killed host lost the excess that it could not evict

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** `status` showed 16 of 100 MiB, and after the kill the tree stayed at 100 MiB.

**Cause.** The debt stayed in the host's memory, and only evictions led to a recount.

**Fix.** A round that evicts nothing returns its debt to the record. A host that expires or recovers another requests a recount of all trees.

**Test.** `regressions/cache/killed_host_loses_unevicted_excess`, and `EvictionTest.ExcessThatCannotBeEvictedIsReported` and `TreeUsageTest`, which compares every size with a walk after seeded random operations.

**Cost.** One walk of each tree after a host has failed. A host that `poolfs fence` recovers before it has expired causes none, so its last seconds of writes are still missing until the next recount.
