# A store of the cached value is dropped (open)

**Who found it.** A review of the documented limits.

**How it showed.** A host maps `idle 0`, another writes `busy 1`, and the first stores `idle 2`. The file has `busy 2`, and `msync` gives EIO.

**Cause.** `fuse_page_mkwrite` sends no request, and the WRITE has the whole page. A program that stored only the `2` sends the same requests, and for it that content is right.

**Why no fix exists.** In Linux 6.12.124:

1. The other host's `write` must return while the first daemon is paused (P3). The page is then still mapped, since only that daemon could drop it.
2. A store into it needs no daemon. `fuse_page_mkwrite` waits only for the page's lock and for a write-back in progress, and the page has one dirty bit.
3. So storing `idle 2` and storing only `2` leave the same page and the same requests. The first needs `idle 2` in the file. The second needs `busy 2`, or a confirmed `write` is undone.

Each result is wrong for one of the two programs, so the daemon keeps the confirmed write and fails the `msync`. No store is lost silently.

**Rejected.** [The other options](../mount/lost-stores.md) break step 1 or undo the write. Discarding the whole page would avoid the mixed record, but would also lose the stores of every program that shares a page with another host's writes to other bytes.

**Test.** `tests/regressions/mount/store_of_cached_value_is_dropped.py`, which is expected to fail.
