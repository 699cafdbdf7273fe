# An import failed for a tree inside the root's tree

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The backup could not be restored.

**Cause.** The import created a nested tree in an ancestor outside all trees, and there was none.

**Fix.** `Restorer::restore_directory()` finds or creates a directory in one transaction, with the tree and the independence that the stream gives it.

**Test.** `tests/regressions/operations/import_fails_for_tree_inside_root_tree.py`.
