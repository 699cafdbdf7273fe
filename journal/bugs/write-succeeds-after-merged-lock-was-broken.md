# A write succeeded after its merged lock was broken

**Who found it.** Independent testing of the mount.

**How it showed.** A process locked adjacent ranges through two descriptors, and its host was paused beyond the lease. Another host broke the lock and wrote. The first descriptor then overwrote that data without an error.

**Cause.** Merging two ranges of one owner kept only the handle of the later request, and a handle checks only its own entries for a break.

**Fix.** Entries of different handles are never merged. A request that repeats or converts a range of another handle leaves that handle an entry of the new type. `F_GETLK` merges when it reports, so programs see the same ranges as before. This also ends a second bug with the same cause, [an inherited OFD lock](closed-ofd-lock-is-inherited.md).

**Rejected.** Checking broken entries by owner instead of by handle. A descriptor that the process opens after the break would fail as well, and the kernel reuses the owner of an exited process.

**Cost.** Ranges that alternate between descriptors of one process count separately against the limit of 2,688.

**Test.** `tests/regressions/mount/write_succeeds_after_merged_lock_was_broken.py`; `LockTest.BrokenLockFailsEachHandleThatHasSetAPartOfIt`, which also covers a repeated and a converted range.
