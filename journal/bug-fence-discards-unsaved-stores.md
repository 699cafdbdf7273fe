# A fence discards a mapping's unsaved stores (partly fixed)

**Who found it.** Recorded histories under faults, in 2 of 33 runs.

**How it showed.** A host was fenced between a store and the `stat`, or the unlock of another file, that should save it. That call succeeded, and other hosts read the old bytes. The mapping's next `msync` or `close` gave EIO.

**Cause.** The fence ends the mapping lock, so saving the page could overwrite the next holder's data. The daemon therefore discarded every page, also if no other host had used the file.

**Fix.** A saving or a fault that finds the lock lost takes it again, and compares the copy of every mapped page with the pool. If all are equal, the stores rest on current content, and the pages stay. A saving does not wait for the lock.

**Rejected.** Comparing the content version. The daemon advances its own when it starts to invalidate the pages that another host has changed, so equality would not prove that none has.

**Tests.** In `tests/regressions/mount/`: `fence_discards_store_into_unchanged_file.py`, `fault_after_fence_discards_store.py`, and `store_before_fence_overwrites_later_write.py` for the opposite mistake.

**Cost.** One read of all mapped pages of the file after a fence. Not measured.

**Open.** The stores are still discarded if a mapped page has changed, another host holds the mapping lock, or the writer's descriptor has had a lock. They may then depend on content that is gone, so saving them could destroy confirmed data.
`msync` and `close` report that. `stat` and the unlock of another file do not: neither concerns the writer's descriptor, and [failing every unlock](bug-failed-mapping-blocks-every-unlock.md) was a bug of its own.
`fence_discards_store_into_changed_page.py` is the expected failure.
