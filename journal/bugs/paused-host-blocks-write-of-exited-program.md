# A host that is paused just after a program's exit blocks writes to it (open)

**Who found it.** Independent testing of the clients. Version 1.1 has it too.

**How it shows.** A daemon was stopped as soon as `waitpid` had returned. Another host's `cp` over the program gave ETXTBSY for the 10 s of the test, in 4 of 4 runs.

**Cause.** The mark of a running program ends with its RELEASE, for which the exit does not wait.

**No fix was found.** The kernel sends no other request at an exit, so to the other hosts this is a paused host whose program still runs. Ignoring its mark would let them change that program.

**Test.** `core/paused_host_blocks_write_of_exited_program` is an expected failure.
