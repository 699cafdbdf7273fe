# An import failed although the files outside the cache fitted

**Who found it.** Independent testing of the operator's tools.

**How it showed.** ENOSPC for files with 80% of a smaller pool.

**Cause.** Entries that came earlier in the stream had filled the pool, and a file outside their tree cannot evict from its protected share.

**Fix.** After ENOSPC the import itself evicts from the stream's trees that have a budget. An entry of such a tree is dropped if it finds no room.

**Test.** `tests/regressions/operations/import_fails_although_other_files_fit.py`.

**Wrong guess.** The first script did not show the bug: its other files were spread over the stream, so most of them had their room before the pool was full.
