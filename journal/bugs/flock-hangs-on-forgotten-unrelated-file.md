# An uncontended `flock` waited for an unrelated file

**Who found it.** Independent testing of the mount's fixes, before any release had the bug.

**How it showed.** A lock did not return within 10 s while its host closed and unlinked files to which another host appended.

**Cause.** A lock refreshes every open file, from a copy of their list. If the kernel had forgotten one since, the lookup created a new
`FileNode`. The refresh compared the result with the old one, and repeated it until its timeout of 60 s.

**Fix.** A FORGET marks the `FileNode`, which ends its refresh.

**Test.** `tests/regressions/mount/flock_hangs_on_forgotten_unrelated_file.py`.
