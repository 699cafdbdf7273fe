# A paused host blocks the `flock` of a directory that it has open (open)

**Who found it.** A review of the documented limits.

**How it showed.** Another host waits for a lease, although no program holds the lock.

**Cause.** `fuse_dir_operations` has no `flock`. While the daemon is paused without its proxy lock, its kernel grants the lock to any program, and no other host can learn whether it has.

**Rejected.** Holding the proxy lock by default, and taking the lock in the pool once `/proc/locks` shows a waiter: `LOCK_NB` leaves no waiter, so it would never succeed. A shorter timeout than the lease gives two holders after each short pause. Nothing was built.

**Test.** `tests/regressions/limits/open_directory_on_paused_host_blocks_flock.py`, which is expected to fail.
