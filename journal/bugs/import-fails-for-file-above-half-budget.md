# A file above half of its tree's budget ended an import

**Who found it.** Independent testing of the operator's tools.

**How it showed.** EFBIG for a file that was older than the budget. A device node with two links ended it too, with "wrong checksum".

**Cause.** The import set the budget first, and so met the limit for new files. A hard link's checksum covered the device number, which tar stores only for the first name.

**Fix.** The `Restorer` does not apply that limit; only a cache entry that also exceeds the free space is dropped. The reader takes the device number from the first name, which also repairs the existing streams. Clearing it in the writer would not.

**Test.** `tests/regressions/operations/import_fails_for_file_above_half_budget.py`, and `TransferTest.DropsAnOversizedEntryOnlyIfThePoolIsTooSmall` and `ImportsTheExportOfAnEarlierRelease`.
