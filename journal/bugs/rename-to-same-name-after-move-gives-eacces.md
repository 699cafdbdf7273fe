# `rename(x, x)` gave EACCES after another host had moved `x`

**Who found it.** The [comparison with tmpfs](../speed/tmpfs-comparison.md), which showed it again after [the fix for a rename's EINVAL](rename-beside-path-repair-gives-einval.md).

**How it showed.** A user without write permission got EACCES, where tmpfs succeeds. An exchange of a directory with its ancestor gave EACCES instead of EINVAL.

**Cause.** The second lookup got an alias, so the kernel saw two unrelated inodes, and checked the permission. At first the daemon took that lookup for the kernel's retry after a refused move.
The fix for EINVAL ended that, but gave an alias whenever the kernel might have the looked-up directory above the thread's previous node. It took that node for the target's parent, although it can be the source itself.

**Fix.** That alias is given only if the pool disagrees with the kernel about the ancestry.

**Cost.** A lookup for each ancestor, in a rename that has moved a cached directory.

**Test.** `tests/regressions/operations/rename_to_same_name_after_move_gives_eacces.py`, and `PreloadedEquivalenceTest`.
