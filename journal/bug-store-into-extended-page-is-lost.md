# A store into a page that another host had extended was lost (narrowed)

**Who found it.** Independent testing with recorded histories.

**How it showed.** A host mapped a file of 100 bytes, and another extended it to 200. The first read 200 bytes and stored into bytes 50 to 150. Only those below 100 were saved, and `msync` succeeded.

**Cause.** The kernel writes a page back only up to its cached size, and a `read` did not refresh that.

**Fix.** A direct READ that finds data beyond the cached size of a file with a writable mapping refreshes the size before its reply.

**Test.** `tests/regressions/mount/store_into_extended_page_is_lost.py`.

**Cost.** A refresh for each such read.

**Open.** If the program learns the size in another way, or reads before its first fault, and the write-back precedes the periodic refresh, the store is still lost without an error (`store_beyond_cached_size_is_lost.py`). The WRITE does not have those bytes. Reporting EIO for each WRITE that ends before the file does was not built: it would fail every program that stores into the last page beside another host's append, and needs an exemption for local extensions in progress.
