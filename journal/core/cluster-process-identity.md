# How `cluster down` knows its daemons

## Problem

`poolfs cluster` leaves daemons behind, and scripts read their pids from `DIR/hostK.pid` in order to
kill or pause them. `restart` and `down` run later, when a daemon may be running, paused, a zombie,
or long dead with its pid given to another process. Signalling that other process is unacceptable.

## Options

Only the last was built. The others fail by argument.

| Option | Why not |
|---|---|
| Trust the pid file | Signals a reused pid |
| Compare `/proc/PID/cmdline` or `exe` | Matches the same command of a later cluster; `exe` changes when the binary is rebuilt |
| Store the start time and the boot ID | Correct, but needs a second file, since scripts expect a bare pid, and a special case for zombies |
| `flock` on the pid file | Children inherit it, and it does not name its holder |
| POSIX lock on the pid file | Chosen |

A POSIX lock survives `exec`, is not inherited by `fork`, ends when the process exits even if nobody
reaps it, and `F_GETLK` returns its holder. The command opens a pidfd for that holder, asks again,
and signals through the pidfd only if the answer is the same. The content of the file is never read.
`Cluster.DownDoesNotSignalAReusedPid` writes another process's pid into the file to show that.

The lock has one trap: closing any descriptor of the file releases it. So the child takes it after
it has closed the inherited descriptors, immediately before `exec`.

## Paused and dead mounts

`stat` on the mount point of a paused daemon blocks. `statx` with `AT_STATX_DONT_SYNC` and an empty
mask sends no request, and still reports `STATX_ATTR_MOUNT_ROOT`, so `/proc/self/mountinfo` and its
escapes need no parser.

`down` removes the mount point directories. Otherwise a client that outlives the cluster would write
into the empty directory and report success.
