# A half-written program ran

**Who found it.** A review of the documented limits.

**How it showed.** A host started a program that another host was still writing, where a local file system gives ETXTBSY.

**Cause.** The pool recorded running programs, but no writers. [A mark for every writer](../mount/node-identity.md#a-running-program) had been rejected for its cost.

**Fix.** A mount marks only the writers of a file with an execute bit, which object files lack. Each kind of mark is set in a transaction that finds none of the other. An immutable file runs regardless.

**Test.** `tests/regressions/limits/half_written_program_runs.py`.

**Cost.** An open and two commits more for writing an executable file. The mark first [let a stopped host block the program](stopped-writer-blocks-program.md).

**Open.** [Some writers have no mark](program-of-earlier-writer-is-unprotected.md).
