# An import failed after an interrupted `cache create --independent`

**Who found it.** Independent testing of the operator's tools.

**How it showed.** "it would inherit the eviction rules".

**Cause.** A new directory inherited its parent's independence, and the import looked for an ancestor without it.

**Fix.** `Restorer::restore_directory()` finds or creates a directory in one transaction, with the tree and the independence that the stream gives it.

**Test.** `tests/regressions/operations/import_fails_after_interrupted_independent_declaration.py`.
