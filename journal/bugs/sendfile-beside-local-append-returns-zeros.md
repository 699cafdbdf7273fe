# `sendfile` beside a local append returned zeros (partly fixed)

**Who found it.** Independent testing of the mount's fixes.

**How it showed.** Two hosts appended to a file, and one of them copied it with `sendfile` beside a `stat` loop. Rarely, the copy had zeros in place of a record.

**Cause.** An append commits, records its size in `CachedSize`, and then drops its page, which a reader may have read again with padding. A refresh that began between the last two steps took the recorded size for one that the kernel had.
So it dropped no page, and its lookup gave the kernel that size.

**How it was found.** A reader that follows the end of the file needs no second host. Two of them saw 109 and 115 zeroed records in 20 s beside a `stat` loop, and none in two runs without it. A second `sendfile` often had the same zeros, so the page was still cached.

**Fix.** From before a write records an extension until it has dropped its pages, the kernel is made to discard the lookup of a refresh, which the refresh repeats.
The same readers then saw no zero in 9 million calls, and the original script passed 21 of 21 runs.

**Wrong guess.** That the cause was the kernel's race below. Preempting the reader a few hundred times a second, on a kernel with `preempt=none`, gave no zero in 1.3 million calls.

**Failed attempt.** A local append waits for the truncation of a refresh, which [could zero its data](write-back-zeroes-appended-records.md). The script failed in 2 of 5 runs before that, and in 1 of 4 after it.

**Test.** `tests/regressions/mount/refresh_exposes_padding_beside_local_append.py`.

**Cost.** Not measured. A refresh of a file with cached pages can wait for one write's invalidation.

**Open, by reading.** `filemap_splice_read` calls `filemap_get_pages`, and then `i_size_read`. A thread that does not run between the two for a whole append or refresh combines a dropped page with the new size.
The daemon cannot prevent that: `fuse_direct_io` drops the page before it sends the WRITE, the reader sends no request, and no notification reaches a page outside the cache.
A kernel whose `fuse_splice_read` calls `copy_splice_read` for a direct-I/O handle, such as 6.12.124, has no such race. `sendfile_beside_local_append_returns_zeros.py` can meet it, and so stays an expected failure.
