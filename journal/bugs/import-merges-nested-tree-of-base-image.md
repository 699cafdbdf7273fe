# An import merged nested cache trees

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Two trees on base directories became one, and the outer budget evicted the inner entries.

**Cause.** `create_cache_tree()` for the outer tree took in every subdirectory that existed.

**Fix.** `Restorer::restore_directory()` assigns one directory at a time to its tree. Directories that only the target has join at the end. A target whose directory is already part of the outer tree is refused. This also removed the temporary `.import-*` directories, which a killed import left behind.

**Test.** `tests/regressions/operations/import_merges_nested_tree_of_base_image.py`, and `RandomTransferTest.RestoresEveryPathWithAndWithoutTheBaseImage`.
