# setxattr after chmod takes 2 s outside the daemon's PID namespace (partly open)

**Who found it.** Independent testing saw the stall. A run over combinations of changes found its trigger.

**How it showed.** With `--allow-other`, `setxattr` takes 2.2 s after the same host's `chmod`, `chown` or `truncate` of the file, and after its `link` if another host then changes the file. The result is right.

**Cause.** By reading: the permission check sends a GETATTR under the inode's lock. The daemon cannot tell that the kernel has applied the earlier SETATTR's reply, since the requests have no thread ID.
So its refresh waits for that lock, until the timeout in `FileCache::repeat_lookup`.

Since `O_TRUNC` [arrives as a SETATTR](bug-append-beside-truncating-open-overwrites-data.md), a truncating open triggered it too.

**Fix.** If the pool still has the attributes of that reply and the file has no pages, the daemon reads the kernel's cached attributes, which needs no lock. If they are equal, it omits the refresh.

**Rejected.** Treating such a reply as applied at once: a `stat` could then miss a truncation that another host has seen.

**Cost.** One lookup for each such GETATTR, until the reply is confirmed. Not timed.

**Open.** The wait remains if another host has changed the file since, and by reading if the file has pages.

**Test.** In `tests/regressions/load/`: `other_pid_namespace_setxattr_stalls.py` and `other_pid_namespace_setxattr_stalls_after_truncating_open.py`. `other_pid_namespace_setxattr_stalls_after_remote_change.py` is an expected failure.
