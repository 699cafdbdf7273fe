# `prune --watch` evicted new entries after an outage

**Who found it.** Independent testing of the operator's tools.

**How it showed.** An outage began during a scan. Afterwards, 140 of the newest 1,000 of 12,000 entries were evicted, while thousands of older ones stayed.

**Cause.** A mount gives EIO both for damage and for an outage. `prune` skipped each such file, and kept using the partial scan. Its twin skipped victims in the same way.

**Fix.** A scan is repeated until each of its EIO errors has occurred twice. A removal is repeated once if the root answers; otherwise the pass ends, and its scan is discarded.

**Test.** `tests/regressions/operations/prune_watch_evicts_newest_entries_after_outage.py`.

**Cost.** A tree with a damaged file is scanned twice.
