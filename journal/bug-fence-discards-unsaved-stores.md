# An unlock succeeds although a fence has discarded a mapping's stores (open)

**Who found it.** Recorded histories under faults, in 2 of 33 runs.

**How it shows.** A host is fenced between a store and the `stat`, or the unlock of another file, that should save it. That call succeeds, and other hosts read the old bytes. The mapping's next `msync` or `close` gives EIO.

**Cause.** The fence has ended the mapping lock, so saving the page could overwrite the next holder's data. Neither call concerns the writer's descriptor, and [failing every unlock](bug-failed-mapping-blocks-every-unlock.md) was a bug of its own.

**Failed fix.** Commit 5b4716f took the lost lock again, and kept the stores if the copy of every mapped page still equalled the pool. Independent testing under faults found two defects, and it was reverted:

- Equal bytes do not prove that no host has written. Another host stored a value and then the original one, and confirmed both. The paused host's older store then replaced that, and no call reported an error (3 of 3 runs). That is worse than a reported discard.
- A local `pwrite` to any mapped page still caused the discard, since the outdated copy of that page was compared too.

By reading, it also saved stores that had been made under a broken lock of another file.

**Rejected.** Comparing the content version. The daemon advances its own when it starts to invalidate the pages that another host has changed, so equality would not prove that none has. Nor does it cover the lock of another file.

**Tests.** In `tests/regressions/mount/`, these are expected failures: `fence_discards_store_into_changed_page`, `fence_discards_store_into_unchanged_file`, `fault_after_fence_discards_store` and `fence_after_local_write_discards_store`.
`store_before_pause_overwrites_equal_store` and `store_before_fence_overwrites_later_write` check that an old store replaces no later data. The checker of `tests/history` requires that only unsaved stores are missing, and that the next `msync` reports it.
