# `msync` succeeded without saving

**Who found it.** Independent testing of the mount.

**How it showed.** `msync` gave EIO in an outage. Afterwards it succeeded, while the mapping had the stores and the file did not.

**Cause.** The kernel takes a page for clean after any WRITE, failed or not, and the daemon kept nothing.

**Fix.** After an outage the daemon *retains* the pages, and saves them before any other access to the file, or within 250 ms. After any other error it *discards* them: the kernel drops them, and the loss is reported. A failed commit may have taken effect, so a byte that no longer has its original value in the pool is not written again. Retained pages are discarded when a `close` releases a lock, since they would overwrite the next holder's data.

**Test.** `tests/regressions/mount/msync_succeeds_without_saving.py` and `TimedOutMountTest`. `StoreThatUndoesATimedOutWriteBackIsSaved` stores during the outage again; moving that store had hidden this bug.

**Cost.** Up to 256 MiB more memory in an outage.
