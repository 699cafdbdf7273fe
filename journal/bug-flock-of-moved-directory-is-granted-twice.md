# `flock` of a moved directory is granted twice (open)

**Who found it.** Independent testing of the mount's fixes. b65b642 has it too.

**How it shows.** A program has a directory open, another host moves it to a new parent, and the first host looks up the new path during
an unrelated rename. The old descriptor and a new one can then both hold `LOCK_EX`.

**Cause.** From reading the code: the kernel cannot move the entry while the rename holds its lock, so the lookup gets an
[alias](node-identity.md#node-ids), a second kernel inode. The kernel handles a directory's `flock` alone, for each inode. No path leads to the old one, so
the daemon cannot take its proxy lock there.

**Status.** No fix was tried. Without the alias, the lookup would fail with ESTALE.

**Test.** `tests/regressions/mount/flock_of_moved_directory_is_granted_twice.py`, an expected failure.
