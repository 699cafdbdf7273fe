# Callers outside the daemon's PID namespace erased each other's state

**Who found it.** A review of the journal.

**How it showed.** Without `--allow-other`, `open` with `O_CREAT` passed `fs.protected_regular` on another user's file in a sticky directory, beside an unrelated `stat`.
By reading, a lookup's deferred error and the record of a refused move were lost likewise.

**Cause.** All such requests have the pid 0, and so one `ThreadRecord`, which held only the latest lookup.

**Fix.**

| State | For these callers |
|---|---|
| The sticky directory of a file or symbolic link | Kept for each inode and name, until a later lookup finds that name gone or unprotected |
| A deferred error | None. The lookup itself fails with ENOMEM, which keeps the kernel's entry, and the daemon logs an EIO |
| A move that the kernel may have refused | Kept for each directory. A lookup that [cannot probe its parent's lock](other-pid-namespace-rename-succeeds-twice.md) gets an alias at once |

**Test.** `tests/regressions/load/other_pid_namespace_skips_sticky_protection.py`. The deferred error has none.

**Cost.** One more read of the parent for such a lookup of another user's file. A file with a protected name is [refused under its other links too](other-pid-namespace-refuses-hard-link.md).
