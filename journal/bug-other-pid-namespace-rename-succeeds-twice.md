# Two callers outside the daemon's PID namespace both rename one source

**Who found it.** Independent testing with recorded histories.

**How it showed.** With each daemon in a container, two hosts renamed `job` to `job.claimed` beside an unrelated `stat`. Both succeeded.

**Cause.** All such requests have the pid 0, so any other lookup replaced the source's name in their one `ThreadRecord`.

**Fix.** `AnonymousLookups` keeps the name for each inode. It removes the name when this host removes or renames it, when the kernel forgets the node,
or when the alias is used. A count of unused lookups was rejected, because another process's `fstat` would decrement it.

**What remains.** From reading the code: only a regular file's alias can be refused, so any request on a directory or symbolic link removes its name. Its rename can still succeed twice
if another such caller uses that same inode between the two lookups. So can that of a file whose other hard link is looked up then, and that of a FIFO, socket or device.

**Test.** `tests/regressions/load/other_pid_namespace_rename_succeeds_twice.py`, and `CallerStateTest`.

**Cost.** For these callers, the first lookup after another host's rename gets an alias, and the kernel repeats an `open`. An `O_PATH` descriptor or an inotify watch
from that lookup stays on the alias. A directory gets one only if no request followed its previous lookup.
While another host renamed a file back and forth without pause, 0.35% of their `open` calls gave ESTALE, against 0.08% before (one run each).
