# EFBIG on an empty pool

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** A `PUT` of 4 MiB got 413, 5 s after the pool had become free.

**Cause.** The check used the stored pressure limit, of any age.

**Fix.** Before it refuses, it computes the tree's limit from the current free space.

**Test.** `regressions/cache/efbig_on_empty_pool`.
