# `sendfile` of a growing file returned zeros

**Who found it.** Independent testing with recorded histories.

**How it showed.** A copy of a file that another host appended to had zeros in place of a record.

**Cause.** A refresh gave the kernel the larger size, and only then dropped the padded page at the old end. Other readers did not wait for that.

**Fix.** A refresh reads the size, drops that page, and then reports at most that size. A page that is read again meanwhile has data up to it.

**That fix was incomplete.** Independent testing of it got zeros from a source that was open `O_RDWR`: the daemon itself padded such a READ from the old size on. It now serves all data, and [marks the bytes that the kernel may zero](write-back-zeroes-appended-records.md). Zeros [beside a local append](sendfile-beside-local-append-returns-zeros.md) had another cause.

**Rejected.** `FUSE_NOTIFY_STORE` of the new bytes: `fuse_notify_store` raises the size before it copies.

**Test.** `tests/regressions/load/sendfile_of_growing_file_returns_zeros.py` and `tests/regressions/mount/sendfile_returns_zeros.py`.

**Cost.** One more read of the attributes in each refresh of a file that was opened for reading, and one more invalidation if it has pages.

**What remains.** By reading, `filemap_splice_read` takes its pages before it reads the size. A thread that does not run between the two for a whole refresh keeps the dropped page.
