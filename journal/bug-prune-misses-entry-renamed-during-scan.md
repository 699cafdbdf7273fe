# `prune` missed an entry that was renamed during its scan

**Who found it.** Independent testing of recent fixes.

**How it showed.** Another host renamed 20 entries once. `prune --created-by` left 17 of them, and exited with 0.

**Cause.** The scan ignored ENOENT for a name that it had listed. A move into a directory that was already listed gave no error at all.

**Fix.** A missing file causes a second scan, as a missing directory does. With `--created-*`, a tree with subdirectories always gets one.

**Test.** `tests/regressions/operations/prune_misses_entry_renamed_during_scan.py`, `PruneRaceTest.FindsEntriesRenamedAfterTheirListing` and `OriginFilterFindsEntryMovedIntoListedDirectory`.

**Cost.** That second scan.

**Limit.** An entry that is renamed during both scans is still missed. Scanning until nothing changes would never end on a busy cache, and exit status 1 for any changed directory would fail every run there.
Independent testing showed it in 25 of 70 runs beside a host that kept moving five entries. A complete answer needs the daemon to scan the table for the origin, as `export` does for inodes. That was not built.
Test, expected to fail: `regressions/operations/prune_misses_repeatedly_moved_entry`.
