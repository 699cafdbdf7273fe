# The size was stale under a lock file

**Who found it.** Independent testing of the mount.

**How it showed.** The first load from a mapping raised SIGBUS.

**Cause.** A lock refreshed only files with cached pages, and the kernel does not report `mmap`.

**Fix.** It refreshes each open file that has been opened for reading.

**Test.** `tests/regressions/mount/size_is_stale_after_taking_lock_file.py`.

**Cost.** The one batch of a lock grows with the number of open files.
