# An unlock succeeds although a fence has discarded a mapping's stores (open)

**Who found it.** Recorded histories under faults, in 2 of 33 runs.

**How it shows.** A host is fenced between a store and the `stat`, or the unlock of another file, that should save it. That call succeeds, and other hosts read the old bytes. The mapping's next `msync` or `close` gives EIO.

**Cause.** The fence has ended the mapping lock, so saving the page could overwrite the next holder's data. Neither call concerns the writer's descriptor, and [failing every unlock](bug-failed-mapping-blocks-every-unlock.md) was a bug of its own.

**Test.** None forces it. The checker of `tests/history` requires that only unsaved stores are missing, and that the next `msync` reports it.
