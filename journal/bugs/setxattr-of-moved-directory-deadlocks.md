# `setxattr` of a replaced directory deadlocked with a rename for 2 s

**Who found it.** Independent testing with recorded histories. Version 1.1 passed the same script.

**How it showed.** With `--allow-other`, two hosts replaced a directory by `rename` while one of them set an attribute on it. That call, and all others in the parent, stalled for 2 s. Through a descriptor it gave ESTALE.

**Cause.** `setxattr` checks its permission under the directory's lock. For that GETATTR the daemon looked up the directory's current path, which needs the parent's lock. A local rename held that, and waited for the directory's.

**Fix.** A permission check of `setxattr`, `removexattr` or `utimes` on its own inode repairs no path, like that of a rename. Such a call cannot go on to `..`.
Calls that create or remove a name were first left out, since they have usually repaired the path just before. Independent testing deadlocked them within about 100 calls, so their check under the lock is exempt too. The next round found `bind` and `openat2` missing from that list. No test covers the latter.

**Limits.** This needs the caller's kernel stack, and so root and the same PID namespace.

**Cost.** One more inspection of the caller for each repair.

**Test.** `LockedParentTest`. Both original scripts passed after the fix. They are not in CI, since they judge by the duration of a wait.
