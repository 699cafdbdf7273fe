# A second descriptor ignored its process's broken lock

**Who found it.** Independent testing of the changes to fences.

**How it showed.** A process had two SQLite connections, which share one `fcntl` lock. After a fence or an expiry, the second committed from its stale cache, and another host's row was lost without an error.
The previous release lost it only after an expiry, since a fence failed every descriptor that had ever locked.

**Cause.** A broken lock was tracked by handle, but an `fcntl` lock belongs to its owner.

**Fix.** `check_owner_locks()` checks the other handles through which `ConfirmedLocks` has a lock of the owner: after a grant, which it then undoes, after a read, and before a write.
Tracking owners in `HeldLocks` would have covered only fences, and not reads or writes, since the library's calls have no owner.

**Open.** Reads and writes through a descriptor that has never locked are not checked, which would put a mount-wide mutex into every read. The check of a write precedes its commit, so a pause between the two escapes it.
SQLite's writes are affected by neither, since it first locks through the writing descriptor. Programs that use the library directly get no such check.

**Test.** `tests/regressions/mount/fence_lets_second_connection_overwrite_commit.py`, also with `--expire`, and `second_descriptor_ignores_broken_lock_of_process.py`. `unlocked_descriptor_ignores_broken_lock_of_process.py` is an expected failure.

**Cost.** One mutex for each call through a handle that has set a lock, and one read transaction for each other handle through which the owner holds one. Not measured.
