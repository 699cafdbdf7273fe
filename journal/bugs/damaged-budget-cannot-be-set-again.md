# A tree with a damaged record could not get its budget back

**Who found it.** It was the remainder of [an earlier bug](damaged-tree-record-stops-eviction-and-export.md).

**How it showed.** With several damaged bits in its record, a tree evicted nothing, and `cache create --max-size` failed with EIO. Only the removal of the whole tree helped.

**Cause.** Setting a budget began with loading the record.

**Fix.** It first replaces a damaged record. The root is the directory of the command, and the files are verified and counted again.

**Test.** `regressions/operations/damaged_budget_cannot_be_set_again`.

**Rejected.** Evicting until then with a guessed budget: only the record says whether the tree has one, and a tree without one must lose no file.
