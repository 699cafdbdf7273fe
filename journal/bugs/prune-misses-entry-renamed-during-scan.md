# `prune` missed an entry that was renamed during its scan

**Who found it.** Independent testing of recent fixes.

**How it showed.** Another host renamed 20 entries once. `prune --created-by` left 17 of them, and exited with 0.

**Cause.** The scan ignored ENOENT for a name that it had listed. A move into a directory that was already listed gave no error at all.

**Fix.** A missing file causes a second scan, as a missing directory does. With `--created-*`, a tree with subdirectories always gets one.

**Test.** `tests/regressions/operations/prune_misses_entry_renamed_during_scan.py`, `PruneRaceTest.FindsEntriesRenamedAfterTheirListing` and `OriginFilterFindsEntryMovedIntoListedDirectory`.

**Cost.** That second scan.

**Limit.** An entry that was moved during both scans was still missed, until [a table scan](prune-misses-repeatedly-moved-entry.md) verified them.
