# An export split a cache tree that was created meanwhile

**Who found it.** Independent testing of the operator's tools.

**How it showed.** One tree became 20 in the copy.

**Cause.** A directory counted as a root if its tree differed from its parent's, which had been read earlier.

**Fix.** The pool's tree records name the roots.

**Test.** `tests/regressions/operations/export_splits_tree_created_meanwhile.py`.
