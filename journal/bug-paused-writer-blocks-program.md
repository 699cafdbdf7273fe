# A paused writer keeps a program from starting (open)

**Who found it.** Independent testing of the mount's fixes. b65b642 does not have it.

**How it shows.** A host is paused while it has a program open for writing. `execve` on another host still gives ETXTBSY after 20 s.

**Cause.** The [writer's mark](bug-half-written-program-runs.md) lasts as long as its host's lease.

**Status.** No fix was tried. Ignoring the mark of a paused host would run its half-written program.

**Test.** `tests/regressions/mount/paused_writer_blocks_program.py`, an expected failure.
