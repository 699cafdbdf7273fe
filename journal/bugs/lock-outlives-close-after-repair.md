# A lock outlived its closed file after its record had been repaired

**Who found it.** Independent testing that checked a record of clients' requests.

**How it showed.** One bit of a lock's record was flipped in the primary, and the holder exited. `fsck --repair` repaired the page, but other hosts got EAGAIN without end.

**Cause.** The release at `close` failed with EIO, and only a release that met an outage was repeated. The holder's host stayed live, so the lock never expired.

**Fix.** [Verified reads](../servers/verified-reads.md) repair the page within the release, if the backup is running. Otherwise the maintenance repeats the release until it succeeds.
It is in neither queue of deferred work, which permanent damage would block. An explicit unlock is not repeated: its program has seen the error, and a late repetition could end a lock that the owner has set again.

**Test.** `tests/regressions/record/lock_outlives_close_after_repair.py`, and `DamagedPrimaryTest.LockOfAClosedFileEndsOnceItsRecordIsRepaired` for a stopped backup.

**Cost.** One failed transaction for each such file in each round of the maintenance, until the repair.
