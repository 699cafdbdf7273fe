# A fault raised SIGBUS while another host ran the file

**Who found it.** Independent testing of the mount.

**How it showed.** A host had the file open `O_RDWR`, another started it, and a load from the first one's mapping raised SIGBUS.

**Cause.** The first fault opens the file again, which gave ETXTBSY.

**Fix.** That open skips the check, which the descriptor has passed.

**Test.** `IdentityTest.EarlierWriterCanMapAProgramThatAnotherHostRuns`. In `tests/regressions/mount/fault_raises_sigbus_while_program_runs.py`, the start [is now refused](half-written-program-runs.md).
