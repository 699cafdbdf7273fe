# setxattr after chmod takes 2 s outside the daemon's PID namespace (open)

**Who found it.** Independent testing saw the stall. A run over combinations of changes found its trigger.

**How it shows.** With `--allow-other`, `setxattr` takes 2.2 s after the same host's `chmod`, `chown` or `truncate` of the file, and after its `link` if another host then changes the file. The result is right.

**Cause.** By reading: the permission check sends a GETATTR under the inode's lock. The daemon cannot tell that the kernel has applied the earlier SETATTR's reply, since the requests have no thread ID.
So its refresh waits for that lock, until the timeout in `FileCache::repeat_lookup`.

**Fix.** None was tried. If the pool still has the attributes of that reply, a lookup could give them to the kernel without the lock.

**Test.** `tests/regressions/load/other_pid_namespace_setxattr_stalls.py`, an expected failure. It missed the stall in 5 of 7 later runs, for an unknown reason, so it is listed as a race.
