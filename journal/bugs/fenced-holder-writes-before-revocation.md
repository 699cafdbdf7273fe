# A fenced holder wrote between its fence and its revocation

**Who found it.** Independent testing of the changes to fences. The previous release has the bug too.

**How it showed.** After `poolfs fence` of a running remote host, another host took its lock and wrote, and the old holder overwrote that: in 4 of 5 rounds with 50 ms of delay on the command's link.

**Cause.** `load_owner_state()` reported a fenced host as dead, so its entry was removed instead of broken. Until the server revoked it, the holder kept its incarnation, and found no broken entry.

**Fix.** It returns `kFenced`, so the entry is broken as after an expiry, and removed once the host is dead. A host of the previous release still removes it early.

**Test.** `tests/regressions/mount/holder_writes_between_fence_and_revocation.py`, and `local_waiter_hides_lock_lost_by_fence.py`. In the second, a waiter of the fenced host took the missing entry for a release, so the holder's descriptor never failed (12 of 15 rounds).

**Cost.** One comparison.
