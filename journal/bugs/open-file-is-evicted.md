# An open entry was evicted

**Who found it.** Independent testing under load.

**How it showed.** About 1 in 150 old entries lost its name just after another host had opened it.

**Cause.** An open commits nothing, so it could not fail a removal that had already read the hazard slots. The conditional unlink of `prune` had the same window.

**Fix.** Mark, read the slots, then remove if the mark is unchanged. An open clears a mark. See `eviction_mark.h`.

**Test.** `RemovalRaceTest` pauses the remover at each pool access. `r02-open-keeps-eviction-mark.patch`; `regressions/load/open_file_is_evicted`.

**Cost.** One more commit for each group of 32 evictions and a second hazard scan; for `prune`, both for each file.

**What did not work.** A mark of one bit is not enough: a second remover can set it again while the first is paused. The slot's transaction ID cannot stand in for it, since a rollback changes that. The mark is random.
