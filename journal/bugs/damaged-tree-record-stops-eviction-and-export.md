# One damaged record of a cache tree stopped all eviction and export

**Who found it.** Independent testing of the operator's tools.

**How it showed.** One bit flipped in the usage record of an empty tree. Another tree then filled the pool, `export` wrote nothing, and `status` listed no tree but exited with 0. With a damaged byte, neither `fsck --repair` nor `rmdir` helped.

**Cause.** `load_cache_trees` failed as a whole, and replacing or removing a record began with reading it.

**Fix.** A damaged usage record counts as an empty one whose recount is due, so the next report or `fsck --repair` replaces it. The hash of its key identifies its slot, if exactly one slot has that tag. A tree whose budget record is damaged is skipped, and `rmdir` removes it. `status` and `export` name the damage and exit with 1.

Freeing the damaged record at once was rejected: if the damage is in the slot, that frees another owner's unit. It leaks until `fsck --repair`, so `fsck` also still shows that the pool had damage. Only skipping the tree was rejected too, since a tree with a budget would fill the pool.

**Test.** `tests/regressions/operations/damaged_tree_record_stops_eviction_and_export.py`.

**Cost.** A host replaces the record even if one bit could be corrected, which loses the label and the event counts. A budget with more than one damaged bit must be [set again](damaged-budget-cannot-be-set-again.md).
