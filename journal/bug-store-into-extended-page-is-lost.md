# A store into a page that another host had extended was lost (now reported)

**Who found it.** Independent testing with recorded histories.

**How it showed.** A host mapped a file of 100 bytes, and another extended it to 200. The first stored into bytes 50 to 150. Only those below 100 were saved, and `msync` succeeded.

**Cause.** The kernel writes a page back only up to its cached size. On Linux 7.3, a local `ftruncate` or `fallocate` also zeroes the stores beyond the old size (run).

**Fix.**

- A direct READ that finds data beyond the cached size of a file with a writable mapping refreshes the size before its reply. The store is then saved.
- Otherwise the saving fails with EIO: the WRITE ends before the file does, and no local call explains that. A refresh no longer exempts the appended bytes from this conflict.
- A truncation or `fallocate` first compares the two sizes, and marks the last page, since its own size would hide the extension.

**Tests.** In `tests/regressions/mount/`: `store_into_extended_page_is_lost.py`, and `store_beyond_cached_size_gives_no_error.py` with seven calls between the store and `msync`.

**Cost.** A refresh for each such read, and a read of the size for each such resize of a mapped file. A program that stores into the last page while another host appends to it
without a lock now gets EIO, although its stores below the old size are saved. One test had expected success there.

**What remains.** The stores beyond the size are not saved (`store_beyond_cached_size_is_lost.py`), and the daemon cannot save them or tell whether there were any.
`msync` sends no request before the write-back, and `iomap_writepage_handle_eof` (Linux 6.12.124; FUSE uses iomap from 6.17 on) zeroes them before the WRITE exists.
Only an extension that waits for the mapping's host would avoid that, and [a paused host would block it](bug-store-of-cached-value-is-dropped.md).

By reading, the loss is still silent if both the extension and the store fall between a local resize's comparison and its reply.

**Rejected.** A cached size that is rounded up to a page would end all padding and cropping, but `lseek(SEEK_END)` and `sendfile` use that size.
