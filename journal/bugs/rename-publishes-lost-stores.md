# `rename` published a file without its stores

**Who found it.** Independent testing of the mount.

**How it showed.** A program closed its descriptor, stored, and unmapped during an outage. Its `rename` then succeeded, and another host read zeros.

**Cause.** Only `fsync` and `close` reported a failed write-back, and no descriptor was left.

**Fix.** The pages are [retained](msync-succeeds-without-saving.md), also beyond the last RELEASE. A loss is recorded by inode, since the kernel can forget the node, and fails the first `rename` or `link` unless `fsync` has reported it.

**Test.** `tests/regressions/mount/rename_publishes_lost_stores.py` and `TimedOutMountTest.RenameAndLinkReportLostStoresOnce`.
