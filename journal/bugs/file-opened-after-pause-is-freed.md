# A file that was opened after a pause was freed

**Who found it.** Independent testing of the core and the library.

**How it showed.** A host resumed from a pause beyond its lease and only then opened a file. Another host unlinked it, and 2 to 3% of the reads gave ESTALE.

**Cause.** The host's record stays expired until its next heartbeat, and reclaimers ignore the hazard slots of an expired host. Locks renewed the lease first, and opens did not.

**Fix.** Every attempt that sets a hazard slot calls the same `renew_expired_lease()`. The host's record is thus in the read set, which is compared after the hazard store. That covers unnamed files too.

The first version took the record from the cache after the inode, which required a second comparison. Beside an appender, a remote open then always lost until it requested priority, and `StarvationTest.ReadersBesideAnAppenderNeverDelayIt` failed in 35 of 40 runs. A retry now fetches both in one batch.

**Cost.** One more compared word in each open, and no further round trip.

**Test.** `tests/regressions/core/file_opened_after_pause_is_freed.py`; `ExpiredHostTest`, which is deterministic.
