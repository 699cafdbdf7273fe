# A range that was locked through many descriptors could not be split

**Who found it.** Independent testing of the core and the library, on the earlier fixes.

**How it showed.** With one range locked through 160 descriptors, a partial unlock gave ENOLCK on an empty pool.

**Cause.** Since [each handle keeps its entry](write-succeeds-after-merged-lock-was-broken.md), one request can split many. `store_locks()` still added at most one record.

**Fix.** It adds as many as it needs. Each descriptor's range counts against the limit of 2,688.

**Test.** `tests/regressions/core/lock_through_many_descriptors_gives_enolck.py`.
