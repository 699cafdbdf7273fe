# An export omitted what was moved meanwhile

**Who found it.** A comparison of the documents with the promises.

**How it showed.** Whole directories were missing in the copy, with exit status 0.

**Cause.** A walk misses what moves from a directory that it has not listed into one that it has.

**Fix.** An inode never leaves its table slot, so one scan of the table finds each that exists throughout. The export then walks until it has seen a name for each, or found it removed. An inode keeps the first name seen, so every walk makes progress. After 50 walks it reports the rest, with exit status 1.

**Test.** `tests/regressions/limits/export_omits_renamed_directory.py`, and `RandomTransferTest.ExportsEveryFileThatIsMovedMeanwhile`.

**Rejected.** Repeating the walk until no directory has moved would not cover files, and need not end.

**Cost.** The export reads the whole table once, and holds every inode number in memory.
