# Creating the name of a renamed FIFO gave ESTALE outside the daemon's PID namespace

**Who found it.** Independent testing of the [fix for double renames](bug-other-pid-namespace-rename-succeeds-twice.md), which caused it.

**How it showed.** A caller looked up a FIFO or socket, and another host renamed it. `mkfifo`, `mkdir`, `symlink`, `link` and `bind` of the new name then gave ESTALE, not EEXIST or EADDRINUSE.

**Cause.** The first name stayed recorded as a possible rename source. These calls hold the parent's exclusive lock, as a rename does, so their lookup got ESTALE, and the kernel does not repeat them.

**Fix.** Each such caller's lookup of a FIFO, socket or device also starts a probe of the parent's lock. The probe ends the record as soon as it gets the lock, which it cannot while a rename holds that.

**Test.** `tests/regressions/load/other_pid_namespace_create_gives_estale.py`.

**Cost.** One lookup of the parent's path by the daemon for each of those lookups. If the parent is locked, at least 2 ms, so a rename of such a file takes that long.
When two hosts renamed one FIFO beside `lstat` of both names and creations in the directory, the loser got ESTALE instead of ENOENT in 7 of 1,384 rounds, against 0 of 5,315 before.
`lstat` got it 0 times in those runs, against 17. Each round had one winner.

**Still open.** ESTALE remains if the first lookup and the other host's rename both overlap the call: `other_pid_namespace_create_beside_renames_gives_estale.py` is an expected failure.
The daemon then sees the same requests and locks as in a rename. An alias would be another pipe, and the usual node would let two hosts both rename the FIFO. Both are wrong without an error.
