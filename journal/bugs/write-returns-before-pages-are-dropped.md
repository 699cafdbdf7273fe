# A write returned while a mapping could still show the old bytes

**Who found it.** The review of [the mount's timeouts](../mount/mount-timeouts.md).

**How it showed.** With the daemon's invalidation thread stopped, a write to a mapped page returned after 1 s. A fault between the kernel's own invalidation and the commit leaves the old bytes in the mapping until that thread runs.

**Cause.** Asynchronous WRITEs that wait for an invalidation can occupy all 16 background slots, one of which its write-back needs. A timeout ended that deadlock, and also every wait that was only slow.
An extension's wait for the lookup of a refresh had the same timeout.

**Fix.** Both waits [raise the limit](readahead-deadlocks-handover.md), as a waiting READ does. The timeout now applies only while the waiters have half of the raised limit, or no thread can be created.

**Cost.** A write waits for as long as the invalidations that were queued before it, also those of other files.

**Test.** `mount/write_returns_before_pages_are_dropped`. The extension's wait has no test of its own.
