# A paused import dropped files

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After a pause beyond the lease, `import` exited with 0, and a third of the entries were missing.

**Cause.** The expired host's unnamed files were reclaimed, and the import ignored ESTALE, which was meant for evicted symbolic links.

**Fix.** ESTALE repeats the file. The import drops only a cache entry with one name that does not fit, and prints their count.

**Test.** `tests/regressions/operations/import_drops_entries_after_pause.py`.
