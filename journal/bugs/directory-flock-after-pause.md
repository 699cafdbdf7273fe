# A directory's `flock` after a pause beyond the lease

**Who found it.** Independent testing of the mount.

**How it showed.** A resumed host that merely had the directory open granted the lock beside another holder. After it had yielded once, it never granted the free lock.

**Cause.** It trusted its lock in the pool for good, and a `File` with a broken lock can set no other.

**Fix.** Each open and each poll checks the lock. If it is broken, the host takes its proxy lock, and queues through a new `File`.

**Test.** `directory_flock_granted_twice_after_pause.py` and `directory_flock_hangs_after_pause.py` in `tests/regressions/mount/`.

**Cost.** One more read for each poll, and for the open of a directory that is open already.

**Open.** During the pause and until the next poll, the kernel grants the lock to an older descriptor. The daemon
[cannot prevent that](open-directory-on-paused-host-blocks-flock.md#why-the-kernel-rules-a-fix-out). The outcome is that of a lock which was taken
just before the pause, and then broken. `paused_daemon_grants_directory_flock.py` is expected to fail. A second process could take the lock for a
daemon that is stopped alone, but it would need a descriptor before each OPENDIR is answered, and it pauses with the machine or the cgroup. A host that is only cut off [takes its proxy lock in time](cut-off-host-grants-directory-flock.md).
