# A full file system prevented a restart after a machine change

**Who found it.** Independent testing of `poolfs machine`.

**How it showed.** A server with intact files exited with ENOSPC at its start, but only after the first `machine add`.

**Cause.** Each start rewrote `POOL.machines`, and a failure was fatal.

**Fix.** An unchanged table is not written. A failed write is logged at the start, as it already was later, since the other machines have the table too.

**Test.** `MachineTest.RestartDoesNotRewriteAnUnchangedTable` in `tests/replication/machine_test.cc`.
