# `stat` and `open` of an exchanged directory gave ESTALE

**Who found it.** Independent testing of the mount. The last release has it too.

**How it showed.** One host published versions of `current` with `RENAME_EXCHANGE`, and removed each old one. On another host, 13 of about 68,000 calls on that name failed.

**Cause.** The request found the old version moved, and began to repair its path. That attempt failed, since the directory was removed meanwhile. The next attempt saw the removal,
which needs no repair, but returned the previous attempt's error as ESTALE. The kernel repeats a call only once, so that error could reach the program.

**Fix.** A removal ends the repair with success in any attempt, as it did in the first.

**Test.** `tests/regressions/operations/exchanged_directory_gives_estale.py`.

**Cost.** None.
