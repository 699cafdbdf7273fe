# A paused host blocks the `flock` of a directory that it has open (open)

**Who found it.** A review of the documented limits.

**How it showed.** Another host waits for a lease, although no program holds the lock.

**Cause.** `fuse_dir_operations` has no `flock`. While the daemon is paused without its proxy lock, its kernel grants the lock to any program, and no other host can learn whether it has.

**Rejected.** Holding the proxy lock by default, and taking the lock in the pool once `/proc/locks` shows a waiter: `LOCK_NB` leaves no waiter, so it would never succeed. A shorter timeout than the lease gives two holders after each short pause. Nothing was built.

**Test.** `tests/regressions/limits/open_directory_on_paused_host_blocks_flock.py`, which is expected to fail.

## Why the kernel rules a fix out

`flock(2)` in `fs/locks.c` calls `f_op->flock` if there is one, and otherwise `locks_lock_file_wait`. `fuse_dir_operations` in `fs/fuse/dir.c` has
none. So a pause of the daemon freezes one of two states of an open directory, and no program's call changes what other hosts can read.

| State | Cost |
|---|---|
| Without the proxy lock | Any program can lock. Other hosts must wait for the lease, and after it there can be two holders |
| With the proxy lock | `LOCK_NB` fails on a free directory, and the daemon never learns of the call |

A host that wants `LOCK_NB` to work must be in the first state while nobody holds the lock. A second process that takes the proxy lock would help only
if the daemon alone is stopped, and not in a pause of the machine.
