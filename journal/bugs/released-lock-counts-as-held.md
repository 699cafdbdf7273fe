# A released lock still counted as held

**Who found it.** Independent testing of clients, and of recorded histories.

**How it showed.** After a fence, a descriptor that had once locked and unlocked its file gave EIO for good, as did an idle SQLite connection. Its mapped stores were discarded.
Closing such a descriptor in an outage discarded the retained stores of all mappings.

**Cause.** `OpenFile::lock_incarnation` and `Handle::has_set_lock` are never cleared, but were read as "holds a lock". A `close` made the same mistake with `LockOwners`.

**Fix.** `HeldLocks` has the handles that hold a lock, and a fence breaks only those. [What a fence ends](../mount/what-a-fence-ends.md) has the options.
A `close` discards retained stores only if it removes a range from `ConfirmedLocks`.

**Test.** `tests/regressions/mount/fence_fails_descriptors_without_lock.py`, `close_without_lock_discards_retained_stores.py`, and `RemoteLockTest.FenceFailsExactlyTheHandlesThatHoldALock`.

**Cost.** A read or write through a handle that has set a lock takes one more mutex, and a lock request three. Not measured.
