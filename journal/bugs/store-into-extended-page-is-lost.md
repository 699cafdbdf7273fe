# A store into a page that another host had extended was lost (now reported)

**Who found it.** Independent testing with recorded histories.

**How it showed.** A host mapped a file of 100 bytes, and another extended it to 200. The first read 200 bytes and stored into bytes 50 to 150. Only those below 100 were saved, and `msync` succeeded.

**Cause.** The kernel writes a page back only up to its cached size, and a `read` did not refresh that.

**Fix.** A direct READ that finds data beyond the cached size of a file with a writable mapping refreshes the size before its reply.

**Test.** `tests/regressions/mount/store_into_extended_page_is_lost.py`.

**Cost.** A refresh for each such read.

**That fix was incomplete.** If the program learned the size in another way, or read before its first fault, and the write-back preceded the periodic refresh, the store was still lost without an error (`store_beyond_cached_size_is_lost.py`).

**Why the daemon cannot save it.** `msync` sends no request before the write-back. `fuse_send_writepage` ends the WRITE at the cached size, and `iomap_writepage_handle_eof` zeroes the rest of the page first
(Linux 6.12.124; FUSE uses iomap from 6.17 on). On 7.3, a local `ftruncate` or `fallocate` destroys those stores too (run). So nothing shows whether there were any.

**First attempt at an error.** Commit 25e99ef reported EIO for each WRITE that ended before the file did, unless a local call explained that, and marked the page before a local resize.
The loss was then reported after each of ten different calls. But a program that stores only below the old size, before the other host extends the file, sends the same requests.
It got EIO too, although nothing was lost. The search against tmpfs found that in its 20th sequence, and one test had to accept the error, so the commit was reverted.

**Decision.** That commit is restored. Both programs send the same requests, so one of them gets the wrong answer, and a false error is better than a silent loss.
The revert had also left the one exception to the rule that another host's change within a dirty page fails its saving. The false error is mild: the stores below the old size are saved, and programs that share a lock never get it.

- A WRITE that ends before the file does fails with EIO, unless a local call has set that size.
- A refresh no longer exempts the appended bytes from the conflict.
- A truncation or `fallocate` first compares the two sizes and marks the last page, since its own size would hide the extension. That costs one read for each such call on a mapped file whose size is no multiple of a page.

The model of the search against tmpfs now treats an extension as a change of the last page. `store_beyond_cached_size_gives_no_error.py` puts seven different calls between the store and `msync`.

**What remains.** The loss is silent if both the extension and the store fall between a local resize's comparison and its reply. `core/store_during_local_resize_is_lost` shows it by holding the commit in a proxy.
A commit that requires the compared size would pass that script, but not end the loss: both steps can also follow the daemon's last access to the pool, and precede the kernel's zeroing.
Only an error for every resize of a file with a mapped last page would, and that would fail programs that use a single host.

**Rejected.** An extension that waits for the mapping's host would be exact, but [a paused host would block it](store-of-cached-value-is-dropped.md).
A cached size that is rounded up to a page would end all padding and cropping, but `lseek(SEEK_END)` and `sendfile` use that size.
