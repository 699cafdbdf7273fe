# Creating the name of a renamed FIFO gave ESTALE outside the daemon's PID namespace

**Who found it.** Independent testing of the [fix for double renames](other-pid-namespace-rename-succeeds-twice.md), which caused it.

**How it showed.** A caller looked up a FIFO or socket, and another host renamed it. `mkfifo`, `mkdir`, `symlink`, `link` and `bind` of the new name then gave ESTALE, not EEXIST or EADDRINUSE.

**Cause.** The first name stayed recorded as a possible rename source. These calls hold the parent's exclusive lock, as a rename does, so their lookup got ESTALE, and the kernel does not repeat them.

**Fix.** Each such caller's lookup of a FIFO, socket or device also starts a probe of the parent's lock. The probe ends the record as soon as it gets the lock, which it cannot while a rename holds that.

**Test.** `tests/regressions/load/other_pid_namespace_create_gives_estale.py`.

**Cost.** One lookup of the parent's path by the daemon for each of those lookups. If the parent is locked, at least 2 ms, so a rename of such a file takes that long.
When two hosts renamed one FIFO beside `lstat` of both names and creations in the directory, the loser got ESTALE instead of ENOENT in 7 of 1,384 rounds, against 0 of 5,315 before.
`lstat` got it 0 times in those runs, against 17. Each round had one winner.

**Second fix.** ESTALE remained if the first lookup and the other host's rename both overlapped the call. The daemon then sees the same requests and locks as in a rename.
An alias would be another pipe, and the usual node would let two hosts both rename the FIFO. So the lookup now returns a node that the daemon does not know, and on which every request gives ESTALE.
A call that creates the name gives EEXIST without a request. A rename or unlink names its file, so the daemon decides it. Other calls send a request on that node, and the kernel repeats them.
The node is a regular file, since the kernel opens a FIFO or device without a request. For a socket it is a symbolic link, which `connect` has to read.

Beside another host's continuous renames, two processes that poll the other name, and `mkdir` in the same directory, for three times 15 s:

| Call | Before | After |
|---|---|---|
| `mkfifo` | ESTALE in 1,090 of 7,966 | 0 of 7,960 |
| Eleven other calls, about 7,200 in all | 4 ESTALE | 3 `O_PATH` descriptors that give ESTALE, and 4 other errors than usual from calls that cannot succeed |

**Its test.** `other_pid_namespace_create_beside_renames_gives_estale.py`.

**Its cost.** `open` with `O_PATH` sends no request, so in this race its descriptor can give ESTALE. By reading, that takes a third call that waits for the directory's lock.
