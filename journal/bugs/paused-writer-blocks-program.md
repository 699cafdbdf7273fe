# A paused writer kept an intact program from starting

**Who found it.** Independent testing of the mount's fixes. b65b642 does not have it.

**How it showed.** A host was paused while it had a program open `O_RDWR`. `execve` on another host still gave ETXTBSY after 20 s.

**Cause.** The [writer's mark](half-written-program-runs.md) was set at the open, and lasts as long as its host's lease.

**Fix.** The mark is set before a handle's first change: its creation or truncation of the file, a write, `fallocate`, a copy or a page
fault. If another host has started the program by then, that change gives ETXTBSY, except for a fault, which may be a load.

**Rejected.** Ignoring the mark of a host without heartbeats: a pause would then run a half-written program. Removing it at FLUSH: a shell's
`> program` closes a duplicate before the first write.

**Test.** `tests/regressions/mount/paused_writer_blocks_program.py`, and `first_change_of_program_sets_mark.py` for each kind of change.

**What remains.** A program that the paused host has changed gives ETXTBSY until that host's RELEASE or the end of its lease, since it may be
incomplete. No call waits for it, and other hosts can remove or replace the file.

## CREATE

By reading, a CREATE that found another host's new file truncated it before the mark and before the check that returns ESTALE, and did not
wait for a program's exit. It now truncates last, and retries ETXTBSY as OPEN does. `KernelRaceTest.CreateThatLosesDoesNotTruncateARunningProgram` and
`CreateThatLosesWaitsForTheReportOfAProgramsExit` force another host's creation between the kernel's LOOKUP and CREATE.
