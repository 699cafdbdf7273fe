# An append stalled beside a truncating open

**Who found it.** The recorded histories in CI, in 1 of 50 runs.

**How it showed.** An append, and every write behind it, took 5.2 s without a fault. Version 1.1.0 does the same.

**Cause.** The kernel had placed the append at the old size, and the truncation then lowered the daemon's copy. `wait_for_earlier_parts()` took the WRITE for a later part of a large append, and waited for `kPartTimeout`.

**Fix.** A thread in `write`, `writev` or one of their positioned forms never waits: `fuse_direct_write_iter` (Linux 6.12) sends the parts of a synchronous call one after the other. An AIO or io_uring append, or that of an untraceable process, can still wait.

**Rejected.** Accepting the superseded size as a first part would reorder a large append whose second part happens to start there.

**Test.** `tests/regressions/mount/append_stalls_beside_truncating_open.py`. The checker of the histories no longer excuses it.

**Later.** The truncation now [holds the inode's lock](append-beside-truncating-open-overwrites-data.md), which ends the wait for every caller.
