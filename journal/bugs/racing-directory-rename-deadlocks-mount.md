# A lost race of directory renames stalled the mount

**Who found it.** Independent testing of load under faults.

**How it showed.** The loser waited for 2 s, with the kernel's locks held.

**Cause.** The permission check of `vfs_rename` sent a GETATTR, whose repair of the path needed those locks.

**Fix.** A thread in a rename repairs no path, unless its kernel stack shows that it is still resolving one.

**Test.** `tests/regressions/load/racing_directory_rename_deadlocks_mount.py`.

**Rejected.** No repair in any permission check: that check is what makes `..` current.
