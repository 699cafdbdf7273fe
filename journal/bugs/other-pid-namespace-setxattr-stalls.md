# setxattr after chmod takes 2 s outside the daemon's PID namespace (partly open)

**Who found it.** Independent testing saw the stall. A run over combinations of changes found its trigger.

**How it showed.** With `--allow-other`, `setxattr` takes 2.2 s after the same host's `chmod`, `chown` or `truncate` of the file, and after its `link` if another host then changes the file. The result is right.

**Cause.** By reading: the permission check sends a GETATTR under the inode's lock. The daemon cannot tell that the kernel has applied the earlier SETATTR's reply, since the requests have no thread ID.
So its refresh waits for that lock, until the timeout in `FileCache::repeat_lookup`.

Since `O_TRUNC` [arrives as a SETATTR](append-beside-truncating-open-overwrites-data.md), a truncating open triggered it too.

**Fix.** If the pool still has the attributes of that reply and the file has no pages, the daemon reads the kernel's cached attributes, which needs no lock. If they are equal, it omits the refresh.

**Second fix.** Independent testing found the same wait after `open(O_TRUNC)` and `write` on one host, since the size then differs from that of the reply. It also followed `fallocate` and `copy_file_range`.
These requests hold the inode's lock if they extend the file, so they now confirm the earlier reply. Confirming it at a synchronous WRITE was not enough: on Linux 7.3 any WRITE may be asynchronous.

**Rejected.** Treating such a reply as applied at once: a `stat` could then miss a truncation that another host has seen.

**Cost.** One lookup for each such GETATTR, until the reply is confirmed. Not timed.

**Open.** The wait remains if another host has changed the file since, and by reading if the file has pages. These alternatives were rejected by reasoning, and not built:

| Alternative | Reason |
|---|---|
| The daemon takes the inode's lock after each such SETATTR | The next call can get the lock first, and the daemon's descriptor could make `umount` fail |
| The kernel's cached change time proves that it has applied the reply | Any other reply can have given it the same time, or replaced it since |

**Test.** In `tests/regressions/load/`: `other_pid_namespace_setxattr_stalls.py`, `other_pid_namespace_setxattr_stalls_after_rewrite.py` and `other_pid_namespace_setxattr_stalls_after_truncating_open.py`. `other_pid_namespace_setxattr_stalls_after_remote_change.py` is an expected failure.
