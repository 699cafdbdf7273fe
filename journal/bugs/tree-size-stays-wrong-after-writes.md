# A tree's reported size stayed wrong after its writers had stopped

**Who found it.** Independent testing of eviction.

**How it showed.** Four remote hosts turned small trees over for 7 s. After another 6 s, the reported sizes were off by -14% to +5% of the budget, and one tree held 113% of it.

**Cause.** A count is no snapshot, and the other hosts drop or add their unreported changes around it by timestamp. Only further evictions led to the next count, so the error stayed.

**Fix.** A host that has stored an automatic count watches the record. Once that has not changed for 2 s, it counts again, until a count changes nothing.

**Test.** `regressions/operations/tree_size_stays_wrong_after_writes`. It showed the bug in two of three runs.

**Cost.** One or two more walks after each automatic count, within the existing limit of 100 s apart for each million files. Until then, that host loads the tree's records every 2 s.

**Limit.** The size is still an estimate while hosts write. [`cache create`](cache-create-beside-writers-leaves-wrong-size.md) needed the same fix.
