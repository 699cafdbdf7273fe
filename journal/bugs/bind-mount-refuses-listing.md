# `opendir` gives ENOLCK in a bind mount that outlasts the mount point

**Who found it.** Independent testing of the [private mount](../mount/private-mount.md).

**How it shows.** The pool is remote, and its daemon has `CAP_DAC_READ_SEARCH` but is not root. The mount point is unmounted while a container has a volume in it.
Another user's listing of the volume then gives ENOLCK, in 4 of 4 runs. Release 1.2.0 lists it, but cannot refuse the directory's `flock` in an outage.

**Cause.** The daemon closes its private mount once its mount table lacks the mount and no handle is open. A bind mount is no handle.
The only remaining way to the superblock is the caller's `/proc/PID/cwd`, which the daemon may not read. So it has no descriptor for the proxy lock, and refuses the open.

**Options.** None was adopted. Only the last one was run, and the others were decided by reading.

| Option | Outcome |
|---|---|
| Succeed with the lock in the pool alone, as 1.2.0 did | A host that is cut off then grants a `flock` that another host holds. No request announces a `flock`, so the daemon cannot refuse only that |
| Keep the private mount | It keeps the superblock, whose end is the only sign that the last bind mount is gone. The daemon would never exit |
| Keep it while a mount table has the device | That misses a working directory, a detached mount and a namespace without a visible process, and adds a periodic search of all processes |
| Keep it while the kernel has a node other than the root | That misses a bind mount of the root, and a cached entry would keep the daemon |
| Mount the connection again in a new user namespace, as root does in its own | `sget_fc` gives EBUSY for an existing superblock of another user namespace |
| Open a file handle | `open_by_handle_at` needs a descriptor in a mount of that superblock |
| Give the daemon `CAP_SYS_PTRACE` | It then reaches the caller's directory, and the script passes with `--ptrace`. This is the workaround |

The third option would cover containers. It would make the daemon's exit depend on a guess, and was not built.

**Test.** `access/unprivileged_daemon_refuses_listing_in_bind_mount` is the expected failure.
