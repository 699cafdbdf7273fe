# A positioned AIO write was appended

**Who found it.** Independent testing of the mount.

**How it showed.** A write at a former end of the file succeeded, and its bytes were at the true end.

**Cause.** The kernel does not wait for an asynchronous write within its size. The daemon read the thread's current system call, which was a later append.

**Fix.** If the write may be within the kernel's size, a call counts only if it has the same file and the same bytes. The same holds for each control block of `io_submit`.

**Test.** `tests/regressions/mount/asynchronous_write_is_appended.py`.

**That fix was incomplete.** A later append to the same file that had the same bytes, or more than 256 pages, still matched. The descriptor alone would not have been enough: the script also appends to the same file.
`asynchronous_write_of_equal_bytes_is_appended.py` showed that in 3 of 4 runs.

**Failed attempt.** In a process that uses AIO, a matching append counted only as a candidate. The daemon waited 2 s for that call to return without this reply, and otherwise gave EAGAIN.
The script then passed in 6 of 6 runs. But a true append that overlaps a refresh never returns first, so `ConcurrentRwfAppendsLoseNoRecord` and `LargeRwfAppendOverwritesNothingBesideStat` failed on all four transports.
`fuse_send_write` gives both calls the same flags, lock owner and thread (Linux 6.12.124).

**Second fix.** The question arises only because the daemon remembers the former sizes, from which an append in progress may have been computed. An append holds the inode's lock.
So a refresh that may resize an open file first starts the call that takes this lock, and waits until that call has the lock or sleeps on it. If it has the lock during the whole lookup, or the file is closed, the former sizes are forgotten, and a write at one of them is a positioned write without any inspection.

- The locking call first looks the file up, and that reply gave an `O_WRONLY` file its new size before the lock was taken. It is now discarded.
- A prototype waited 50 ms for the lock. That made the result depend on the load, and delayed each refresh whose own request holds the lock.
- Forgetting the sizes whenever the lock arrives, even after the lookup, was rejected by reading. `fuse_direct_IO` waits only for a write that extends the cached size, so an AIO append that overlaps the new size can release the lock before its WRITE is read.

**Measured.** The script failed in 5 of 9 runs without this, and in none of 13 with it.

**Cost.** One LOOKUP and one REMOVEXATTR for each refresh of an open file that another host has resized. Not timed.

**What remains.** If a call that is no write holds the inode's lock during the refresh, the former size stays until the next write or refresh, and the first fix decides that write. `asynchronous_write_beside_inode_lock_is_appended.py` shows it with three threads in `setxattr`.
