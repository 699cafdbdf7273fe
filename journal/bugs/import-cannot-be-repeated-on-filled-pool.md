# An import could not be repeated on a nearly full pool

**Who found it.** Independent testing of the operator's tools.

**How it showed.** ENOSPC for a file that was already there.

**Cause.** Each thread wrote a second copy before the first was freed.

**Fix.** An equal file is kept. After ENOSPC, files are tried again one at a time.

**Test.** `tests/regressions/operations/import_cannot_be_repeated_on_filled_pool.py`.

**Cost.** A repetition reads the existing files instead of writing them.
