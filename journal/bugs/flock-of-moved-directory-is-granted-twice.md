# `flock` of a moved directory was granted twice

**Who found it.** Independent testing of the mount's fixes. b65b642 has it too.

**How it showed.** A program had a directory open, another host moved it to a new parent, and the first host looked up the new path during
an unrelated rename. The old descriptor and a new one could then both hold `LOCK_EX`.

**Cause.** The kernel cannot move the entry while the rename holds its lock, so the lookup gets an
[alias](../mount/node-identity.md#node-ids), a second kernel inode. The kernel handles a directory's `flock` alone, for each inode. The daemon opened the path, compared only `st_ino`,
and so took its proxy lock on the alias.

**Fix.** It compares the node ID in the file handle, and opens the right node with `open_by_handle_at`.

**Rejected.** Without the alias, the lookup would fail with ESTALE. A name in the hidden directory would move the directory's entry there.

**Test.** `tests/regressions/mount/flock_of_moved_directory_is_granted_twice.py`, which failed 4 of 4 runs before. There is no deterministic test.

## Without root

`open_by_handle_at` needs root. Independent testing of the transports showed that another daemon then granted the lock beside another host, or never
yielded it. That daemon now [starts from the opener's descriptors](flock-of-covered-directory-is-granted-twice.md). If an open has found a node to
which its path no longer leads, it gets ESTALE, and the kernel repeats the lookup.

**Test.** `tests/regressions/access/unprivileged_daemon_keeps_lock_of_moved_directory.py`, which depends on the same race.

**What remains.** If the thread of the latest open has ended and another still has the old node open, other hosts wait until that one is closed.
