# `sendfile` beside a local append returns zeros (open)

**Who found it.** Independent testing of the mount's fixes.

**How it showed.** Two hosts append to a file, and one of them copies it with `sendfile` beside a `stat` loop. Rarely, the copy has zeros in place of a record.

**Cause.** Not confirmed. `filemap_splice_read` takes its pages before it reads the size, so a thread that does not run during a whole refresh combines a dropped page with the new size. A local append drops that page more often.

**Failed attempt.** A local append now waits for the truncation of a refresh, which [could zero its data](bug-write-back-zeroes-appended-records.md). The script failed in 2 of 5 runs before that, and in 1 of 4 after it, at copy 39,325.

**What the daemon cannot do.** For a local append, `fuse_direct_io` itself drops the padded page, and `fuse_write_update_attr` raises the size. A `sendfile` that holds that page sends no request before it reads the size,
and no notification reaches a page outside the cache. Linux 6.12.124 avoids this: its `fuse_splice_read` bypasses the page cache for a direct-I/O handle.

**Test.** `tests/regressions/mount/sendfile_beside_local_append_returns_zeros.py`, which is expected to fail.
