# `import` ended early beside `prune`

**Who found it.** Independent testing of the operator's tools.

**How it showed.** `prune` removed a directory with its last imported entry. The import failed with ENOENT at the next one, and 141 of 500 other files were missing.

**Cause.** The import looked each directory up once.

**Fix.** After ENOENT or ESTALE, it creates the removed ancestors again, with the attributes of the stream, and repeats the entry.

**Test.** `tests/regressions/operations/import_fails_beside_prune.py`.
