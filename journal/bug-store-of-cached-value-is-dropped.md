# A store of the cached value is dropped (open)

**Who found it.** A review of the documented limits.

**How it showed.** A host maps `idle 0`, another writes `busy 1`, and the first stores `idle 2`. The file has `busy 2`, and `msync` gives EIO.

**Cause.** `fuse_page_mkwrite` sends no request, and the WRITE has the whole page. A program that stored only the `2` sends the same requests, and for it that content is right.

**Rejected.** So no rule at the write-back serves both; [the options](lost-stores.md) are unchanged. The writer would have to wait until the other kernel has dropped the page. In the script that host's daemon is paused, so the wait would last a lease, which breaks P3. Nothing was built.

**Test.** `tests/regressions/mount/store_of_cached_value_is_dropped.py`, which is expected to fail.
