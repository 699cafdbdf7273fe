# Two hosts held a directory's `flock`

**Who found it.** Independent testing of the mount.

**How it showed.** A second host got a held lock while an ancestor was renamed, or after a server's pause of 2.5 s.

**Cause.** The proxy lock needs the directory's path. Its ENOENT or timeout was ignored, which left the host with neither lock. The path could also lead to another directory.

**Fix.** The daemon checks the `st_ino` that the path leads to, and tries again while the pool's rename version changes. A timeout or outage fails the open. Each poll tries again to take a missing proxy lock.

**Rejected.** Opening the directory under a hidden name, like a file: a directory has one entry in the kernel, so that would move it. `open_by_handle_at` needs root.

**Test.** `directory_flock_granted_twice.py` and `directory_flock_granted_twice_after_server_pause.py` in `tests/regressions/mount/`.

A directory to which [no path leads](flock-of-covered-directory-is-granted-twice.md) needed a further fix.
