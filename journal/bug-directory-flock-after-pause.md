# A directory's `flock` after a pause beyond the lease

**Who found it.** Independent testing of the mount.

**How it showed.** A resumed host that merely had the directory open granted the lock beside another holder. After it had yielded once, it never granted the free lock.

**Cause.** It trusted its lock in the pool for good, and a `File` with a broken lock can set no other.

**Fix.** Each open and each poll checks the lock. If it is broken, the host takes its proxy lock, and queues through a new `File`.

**Test.** `directory_flock_granted_twice_after_pause.py` and `directory_flock_hangs_after_pause.py` in `tests/regressions/mount/`.

**Cost.** One more read for each poll, and for the open of a directory that is open already.

**Open.** During the pause and until the next poll, the kernel grants the lock to an older descriptor [without a request](node-identity.md#flock-on-a-directory).
