# A refused fallocate kept all free space

**Who found it.** Independent testing of the core and the library.

**How it showed.** `fallocate` of a 96 MiB base file with 57.5 MiB free gave ENOSPC, and left 0.5 MiB free.

**Cause.** The check of the free space counted all of the file's blocks as reserved, also those in the base image and outside the range. The copies of base blocks were not undone.

**Fix.** The check counts only data heap blocks inside the range. The undo restores each replaced extent, a base extent too. That is safe since the undo [requires an unchanged content version](failed-fallocate-frees-blocks-of-another.md).

**Test.** `tests/regressions/core/failed_fallocate_leaves_pool_full.py`; `ReservedBlocksTest.RefusedAllocationKeepsNoCopyOfBaseBlocks`, whose first case passes the check and needs the undo.
