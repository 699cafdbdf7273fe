# An import failed beside a `mkdir`

**Who found it.** Independent testing of the operator's tools.

**How it showed.** "File exists", while a host created the same directories.

**Cause.** The lookup and the creation were two operations.

**Fix.** `Restorer::restore_directory()` finds or creates a directory in one transaction, with the tree and the independence that the stream gives it.

**Test.** `tests/regressions/operations/import_fails_beside_concurrent_mkdir.py`.
