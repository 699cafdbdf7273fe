# A fence discarded a mapping's stores, and `stat` succeeded

**Who found it.** Recorded histories under faults, in 2 of 33 runs.

**How it showed.** A host was fenced between a store and the `stat`, or the unlock of another file, that should save it. That call succeeded, and other hosts read the old bytes. The mapping's next `msync` or `close` gave EIO.

**Cause.** The fence has ended the mapping lock, so saving the page could overwrite the next holder's data. Neither call concerns the writer's descriptor, and [failing every unlock](failed-mapping-blocks-every-unlock.md) was a bug of its own.

**Failed fix.** Commit 5b4716f took the lost lock again, and kept the stores if the copy of every mapped page still equalled the pool. Independent testing under faults found two defects, and it was reverted:

- Equal bytes do not prove that no host has written. Another host stored a value and then the original one, and confirmed both. The paused host's older store then replaced that, and no call reported an error (3 of 3 runs). That is worse than a reported discard.
- A local `pwrite` to any mapped page still caused the discard, since the outdated copy of that page was compared too.

By reading, it also saved stores that had been made under a broken lock of another file.

**Wrong guess.** That the content version could not decide this, because the daemon advances its own when it starts to invalidate the pages that another host has changed. That objection concerns only that one field.

**Fix.** A second field has the latest version that the host saw while it had the lock. A write-back or fault that finds the lock lost takes it again, and keeps the pages if the file still has that version. A version never repeats, so a value that was changed and restored shows.

| The field advances with | Condition |
|---|---|
| A commit through a handle of this host | It directly follows that version |
| The poll for requests, every 250 ms | The lock is intact after the load of the version |
| `chmod`, `chown`, `truncate` and `utimensat`, which have no handle | The same check before and after the change. The first also takes a lost lock again |

Otherwise every page is discarded, and the first `stat` of the path fails with EIO.

| Alternative | Why not |
|---|---|
| Asking before each READ and WRITE whether the lock is lost, as a prototype did | One more round trip for each. The pool refuses the access anyway, so the question follows only a failure |
| Letting `stat` consume the error that `rename` reports, as the prototype did too | `mv` calls `stat` first, and any `ls` would let the next rename publish a file without its stores |
| Failing the unlock of another file | [That was a bug](failed-mapping-blocks-every-unlock.md) |

**Cost.** Two reads for each poll that finds another host's change, and four for each such attribute change of a file that has a mapping lock. Not timed.

**Limits.** The discard, with its error, is stricter than needed in these cases: another host has only requested the lock, its change preceded the pause by less than one poll, or this host has changed an extended attribute or a name of the file that shortly before or after the pause.
Stores that were made under a broken lock of *another* file are saved, as a `write` would be. A lock of the same file [still refuses them](mapped-store-is-saved-after-lock-was-broken.md).

**Tests.** In `tests/regressions/mount/`: `fence_discards_store_into_changed_page`, `fence_discards_store_into_unchanged_file`, `fault_after_fence_discards_store`, `fence_after_local_write_discards_store` and `chmod_beside_fence_discards_store`.
`store_before_pause_overwrites_equal_store` and `store_before_fence_overwrites_later_write` check that an old store replaces no later data. The checker of `tests/history` requires that only unsaved stores are missing, and that the next `msync` reports it.
