# SEEK_END was stale beside fstat

**Who found it.** Independent testing of the mount.

**How it showed.** Writers that seek to the end under a lock overwrote 2% of the records.

**Cause.** `fuse_file_llseek` sends a GETATTR and then uses the cached size. The kernel drops a reply that overlaps another one.

**Fix.** A GETATTR whose size the kernel is not known to have first runs a [verified refresh](../mount/cached-size.md#the-verified-refresh).

**Test.** `tests/regressions/mount/seek_end_is_stale_beside_stat.py`.

**Cost.** One lookup on the own mount for each `stat`, `lseek` or `open` that follows a change of the size by another host or thread.
