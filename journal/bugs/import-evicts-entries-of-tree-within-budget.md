# An import evicted from a tree within its budget

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The copy had 16 of 100 entries.

**Cause.** Holes became blocks, except for whole mebibytes of large files, so the tree grew beyond its budget.

**Fix.** Every block of zeros becomes a hole. Of a file's names, one in the tree that counts it comes first, so that no other budget is charged.

**Test.** `tests/regressions/operations/import_evicts_entries_of_tree_within_budget.py`.
