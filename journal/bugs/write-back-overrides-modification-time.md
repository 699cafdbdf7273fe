# A write-back overrides another host's modification time (open)

**Who found it.** A review of the documented limits.

**How it showed.** A host stores, another sets the time, and the first one's `msync` replaces it by the current time.

**Cause.** The kernel reports no store, so the daemon cannot order it against the other host's call.

**Tried.** [Keeping the other host's time](../mount/mappings.md#write-back) also kept it after later stores, which makes `make` skip a change.

**Why no fix exists.** In Linux 6.12.124, `fuse_page_mkwrite` sends no request. Its `file_update_time` records no time either, since `fuse_iget` sets `S_NOCMTIME` on a mount without the write-back cache.
With that cache, the kernel would ignore the size and times in every reply (`fuse_get_cache_mask`). So a store before the other host's call and one after it leave the same state, and need different times.
Only a call that waits for the mapping's host could order them, and a paused host would block it (P3).

The current result is the safe one of the two, and POSIX permits it: `mmap` lets the time be set anywhere between the store and the next `msync`.

**Test.** `tests/regressions/mount/write_back_overrides_modification_time.py`, which is expected to fail.
