# `export` omitted a small sparse file that was truncated meanwhile

**Who found it.** Independent testing of backups, as a lead.

**How it showed.** With no room in `$TMPDIR`, a sparse file with little data was omitted as too large, with exit status 1.

**Cause.** After a truncation between `SEEK_DATA` and `SEEK_HOLE`, the latter gave ENXIO, which `find_data_regions()` took for data up to the old size.

**Fix.** That region is now empty. The content version has changed, so the file is read again.

**Test.** `ExportRaceTest.BuffersNoHoleOfFileThatIsTruncatedPeriodically`. A first version had its data in the last block, and so passed without the fix.
