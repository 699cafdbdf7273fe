# `fsck --data` called a damaged pool consistent

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Exit status 0, while a read gave EIO, if a host changed the file during the first pass.

**Cause.** Only the first pass read data, and discarded the result for a changed inode. The last pass decided the exit status.

**Fix.** Each later pass verifies the files that the previous one could not. An exact pass leaves none.

**Test.** `tests/regressions/operations/fsck_data_reports_damaged_pool_as_consistent.py`, and `ChecksumTest.FileThatChangesDuringTheFirstPassIsVerifiedLater`.
