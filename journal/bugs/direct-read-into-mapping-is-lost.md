# A direct read into a mapping was lost silently (narrowed)

**Who found it.** A review of the documented limits.

**How it showed.** A process read from another mount into a mapping while a second one mapped the file. `read` and `msync` succeeded, and the file had the old bytes.

**Cause.** `fuse_file_mmap` [drops pinned pages](../mount/pinned-pages.md) without a request, and the data arrives in pages that nothing writes back.

**Fix.** Pinning dirties a page, so the daemon gets a WRITE without a change. Before it replies, it splices one such page into a pipe. At `msync`, `close`, `rename` and `link`, a page that was dropped and has changed since gives EIO. No timeout is needed, which had ruled the pipe out before.

**Rejected.** Holding every written page, and saving the lost bytes: a pipe holds 1 MiB without privileges, a held page cannot be evicted, which the handover of the mapping lock needs, and the bytes cannot be ordered against later stores. Three cases would be false alarms, and are exempt: a truncation drops a dirty page without a WRITE, the kernel zeroes bytes itself, and a read from the same mount is repaired.

**Test.** `tests/regressions/limits/direct_read_into_mapping_is_lost.py`, and `PinnedPageTest.StoreIntoAPageThatWasSavedUnchangedIsNotReportedAsLost` against false alarms.

**Second attempt, kept from Linux 6.16 on.** Sampling every WRITE made `direct_read_into_changed_page_is_lost.py` report its loss. But on Linux 6.12, each dirty page that the kernel drops then waited 100 ms.
In a guest, `AsynchronousReadsDoNotWaitForMunmap` took 554 s on a loaded machine instead of about a minute. That stall of ordinary mappings was worse than the rare silent loss, so older kernels sample only unchanged pages.

**Cost.** A pipe and a `splice` for each sampled WRITE, and up to 64 pipes. Before Linux 6.16, such a WRITE waits 100 ms if its page is gone already.

**Open.** The data is still lost. That stays silent before Linux 6.16 if each page had an unsaved store before the read, and on any kernel if the data is all zeros, or if the sample has ended: after 64 newer ones (`direct_read_among_many_changed_pages_is_lost.py`), an attempt to end the mapping lock, or a repaired read.
