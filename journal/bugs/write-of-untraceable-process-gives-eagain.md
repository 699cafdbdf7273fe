# A write of an untraceable process gives EAGAIN (open)

**Who found it.** Independent testing of kernels and privileges.

**How it shows.** If the daemon may not read `/proc/TID/syscall`, `write` or `ftruncate` at a size that another host has just outdated fails once.

**Cause.** In Linux 6.12, `fuse_write_flags` gives `pwritev2(RWF_APPEND)` the request of a `write` at the cached size, and `fuse_do_truncate` gives
the cleanup of a failed asynchronous write that of `ftruncate`. Each pair needs opposite answers, and either guess destroys data.

**Fix.** None. That no WRITE has failed does not prove an `ftruncate`: `fuse_direct_IO` also truncates after an EFAULT, for which it sends no request.

**Test.** `tests/regressions/access/write_of_untraceable_process_gives_eagain.py` and `load/other_pid_namespace_write_gives_eagain.py`, expected failures.
