# An earlier writer changed a running program, and did not keep it from starting

**Who found it.** A review of the documented limits, and reading the code for the pause.

**How it showed.** A descriptor was opened before `chmod +x`. Another host started the file although that descriptor had written to it, and
`write`, `ftruncate`, `fallocate` and `copy_file_range` then changed the running program. So did a handle of the library, and a writer whose
host had been paused beyond its lease.

**Cause.** Only the setting of the [writer's mark](half-written-program-runs.md) looked for a running program. That happened once, only in
a mount, and only if the file had an execute bit at the open.

**Fix.** Each transaction that changes a file with an execute bit through a handle looks for a running program, and conflicts with its start.
That needs no record, so it holds on a full pool too. A mount's `chmod` first sets the marks of that host's handles that have changed the file.
A mark for which there was no space is tried again at each change.

**Test.** `program_of_earlier_writer_is_unprotected.py` and `resumed_writer_changes_running_program.py` in `tests/regressions/mount/`, and
`LockTest.EarlierHandleCannotChangeAProgramThatAnotherHostRuns`.

**Cost.** Each change of a file with an execute bit has one more lookup, and one more word in its commit. A `chmod +x` of a file that is being
written takes an open and two commits more. Neither was measured.

**What remains.** A program starts beside a writer without a mark, whose next change then fails: a handle of the library that has not called
`mark_writing()`, a writer on a pool with neither a free record nor a free block, or one whose file another host has made executable. The pool shows which hosts have a file open,
but not for what, and a mark for every writer would take a record for each object file. On such a pool, a program runs without its mark, and
so without protection.

**No bug.** A load through an `O_RDWR` mapping sets the writer's mark. A local file system gives ETXTBSY for that descriptor too, and the kernel
sends no request for a later store into the page.
