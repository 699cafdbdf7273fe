# Two callers outside the daemon's PID namespace both rename one source

**Who found it.** Independent testing with recorded histories.

**How it showed.** With each daemon in a container, two hosts renamed `job` to `job.claimed` beside an unrelated `stat`. Both succeeded.

**Cause.** All such requests have the pid 0, so any other lookup replaced the source's name in their one `ThreadRecord`.

**First fix, incomplete.** One name for each inode, which any request on a directory or symbolic link removed. Directories, symbolic links, FIFOs and files with two links
were still renamed twice, each within 17 rounds. It also gave every first lookup after another host's rename an alias, so that `open` used up its one repetition.
While another host renamed a file back and forth, 0.35% of the calls gave ESTALE, against 0.08% before (one run each).

**Fix.** The daemon uses the one fact that needs no thread ID: `do_renameat2` holds the exclusive locks of both parents during both lookups.

- `AnonymousLookups` keeps every name of an inode until another call is known to have held the lock of either parent.
- If a lookup finds an inode of which such a name is gone, the daemon looks up a reserved name in the same directory, through its own mount. That needs the shared lock.
  If it returns while the first lookup waits, that one is no rename's, and gets the usual node.
- Otherwise it gets an alias. A FIFO, socket or device gets [a node that gives ESTALE](other-pid-namespace-create-gives-estale.md) instead, since its alias would be another pipe. The kernel repeats the call.

The probe is given up once its thread has slept uninterruptibly at four polls in a row. That decides only between the usual node and the alias, which is safe for any call.

| Rejected | Reason |
|---|---|
| A count of unused lookups | Another process's `fstat` would decrement it |
| ESTALE for every such lookup | Another caller can take it, and `mkdir` is not repeated |
| The alias becomes the usual node of a file that is not open | It leaves the open files, and the page cache's code finds a node by its inode number |

**Test.** `other_pid_namespace_rename_succeeds_twice.py`, `other_pid_namespace_rename_of_any_type_succeeds_twice.py` and `other_pid_namespace_open_gives_estale.py`
in `tests/regressions/load/`, and `CallerStateTest`.

**Cost.** One lookup of the directory's path by the daemon, for the first such lookup after another host's rename. If the directory is locked, at least 2 ms.

**What remains.** By reading: while the directory is locked, which `O_CREAT` does too, `open` still needs its repetition, and gives ESTALE if another host's next rename meets that.
If no path leads the daemon to the directory, a FIFO, socket or device can be renamed twice.
