# An io_uring truncation was ignored

**Who found it.** Independent testing of the mount.

**How it showed.** `IORING_OP_FTRUNCATE` returned 0 and changed nothing.

**Cause.** After a worker's write had failed, its next truncation counted as the kernel's cleanup. But `fuse_direct_IO` sends that only for a write beyond its size.

**Fix.** If the rings hold a truncation to that size, the request is never ignored. It runs, or gets EAGAIN once if it can also be a cleanup, whose result the kernel ignores.

**Test.** `tests/regressions/mount/io_uring_truncation_is_ignored.py`.
