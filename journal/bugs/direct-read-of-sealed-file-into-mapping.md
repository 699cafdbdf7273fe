# A direct read of a sealed file into a mapping

**Who found it.** Independent testing of the mount.

**How it showed.** Beside another process's `mmap` of the target, the read lost pages without an error, or deadlocked the mount.

**Cause.** The READ of a handle without a `FileNode` returned early. It skipped [the store into the buffer](../mount/pinned-pages.md), and `prepare_wait`: its reply locks the buffer's pages, whose holder waits for a WRITE that no thread was left to read.

**Fix.** Every direct READ takes the same path. While the host has a mapping, it always calls `prepare_wait`, also for a caller whose mappings the daemon cannot see, which had the same deadlock by reading.

**Test.** The two `direct_read_of_sealed_file_into_mapping_*.py` in `tests/regressions/mount/`. Without the fix, run them only in a guest.

**Cost.** While a host has a writable mapping, each `read` may wake another thread.
