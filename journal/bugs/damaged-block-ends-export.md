# One damaged block ended an export

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The stream had no trailer, and lacked intact files.

**Cause.** Every error ended the export.

**Fix.** EIO omits the file or directory, which is named, with exit status 1. An outage or a failed write still ends the export.

**Test.** `tests/regressions/operations/damaged_block_ends_export.py`, and `TransferTest.DamagedBlockOmitsOnlyItsFile`.
