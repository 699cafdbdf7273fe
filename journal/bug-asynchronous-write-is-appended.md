# A positioned AIO write was appended (narrowed)

**Who found it.** Independent testing of the mount.

**How it showed.** A write at a former end of the file succeeded, and its bytes were at the true end.

**Cause.** The kernel does not wait for an asynchronous write within its size. The daemon read the thread's current system call, which was a later append.

**Fix.** If the write may be within the kernel's size, a call counts only if it has the same file and the same bytes. The same holds for each control block of `io_submit`.

**Test.** `tests/regressions/mount/asynchronous_write_is_appended.py`.

**Open.** A later append to the same file that has the same bytes, or more than 256 pages, still matches. The descriptor alone would not have been enough: the script also appends to the same file.
`asynchronous_write_of_equal_bytes_is_appended.py` showed that in 3 of 4 runs, and is expected to fail.

**Failed attempt.** In a process that uses AIO, a matching append counted only as a candidate. The daemon waited 2 s for that call to return without this reply, and otherwise gave EAGAIN.
The script then passed in 6 of 6 runs. But a true append that overlaps a refresh never returns first, so `ConcurrentRwfAppendsLoseNoRecord` and `LargeRwfAppendOverwritesNothingBesideStat` failed on all four transports.
`fuse_send_write` gives both calls the same flags, lock owner and thread (Linux 6.12.124).

**Not built.** An append holds the inode's lock. If the kernel's size only ever grew while the daemon held or awaited that lock, no positioned write could have the offset of an append in progress. That would add a locking call to every refresh.
