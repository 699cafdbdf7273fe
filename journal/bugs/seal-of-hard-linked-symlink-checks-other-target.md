# The seal of a hard-linked symbolic link checked another target

**Who found it.** Independent testing of the operator's tools.

**How it showed.** `z/link` and `a/link` were one relative link. `--seal z/link` was accepted or refused by the target beside `a/link`.

**Cause.** The check used the inode's first name.

**Fix.** It uses the given path.

**Test.** `tests/regressions/operations/seal_of_hard_linked_symlink_checks_other_target.py`.
