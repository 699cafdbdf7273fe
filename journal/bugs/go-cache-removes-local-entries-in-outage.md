# `go-cache` removed its local entries in an outage

**Who found it.** A reading of the code, which left it as a lead.

**How it showed.** With `/.miss-on-outage` in its URL and the memory server down, a local entry was a miss, and was removed.

**Cause.** A 404 means that the entry may have been pruned as poisoned.

**Fix.** `go-cache` drops that prefix. It handles a 503 by itself.

**Test.** `GoCacheTest.OutageLeavesALocalCacheDespiteThePrefixForMisses`.
