# A store into a page that another host had extended was lost (narrowed)

**Who found it.** Independent testing with recorded histories.

**How it showed.** A host mapped a file of 100 bytes, and another extended it to 200. The first read 200 bytes and stored into bytes 50 to 150. Only those below 100 were saved, and `msync` succeeded.

**Cause.** The kernel writes a page back only up to its cached size, and a `read` did not refresh that.

**Fix.** A direct READ that finds data beyond the cached size of a file with a writable mapping refreshes the size before its reply.

**Test.** `tests/regressions/mount/store_into_extended_page_is_lost.py`.

**Cost.** A refresh for each such read.

**Open.** If the program learns the size in another way, or reads before its first fault, and the write-back precedes the periodic refresh, the store is still lost without an error (`store_beyond_cached_size_is_lost.py`).

**Why the daemon cannot save it.** `msync` sends no request before the write-back. `fuse_send_writepage` ends the WRITE at the cached size, and `iomap_writepage_handle_eof` zeroes the rest of the page first
(Linux 6.12.124; FUSE uses iomap from 6.17 on). On 7.3, a local `ftruncate` or `fallocate` destroys those stores too (run). So nothing shows whether there were any.

**Failed attempt.** Commit 25e99ef reported EIO for each WRITE that ended before the file did, unless a local call explained that, and marked the page before a local resize.
The loss was then reported after each of ten different calls. But a program that stores only below the old size, before the other host extends the file, sends the same requests.
It got EIO too, although nothing was lost. The search against tmpfs found that in its 20th sequence, and one test had to accept the error, so the commit was reverted.

**Rejected.** An extension that waits for the mapping's host would be exact, but [a paused host would block it](bug-store-of-cached-value-is-dropped.md).
A cached size that is rounded up to a page would end all padding and cropping, but `lseek(SEEK_END)` and `sendfile` use that size.
