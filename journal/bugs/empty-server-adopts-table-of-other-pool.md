# An empty server adopted the table of another pool

**Who found it.** Independent testing of `poolfs machine`.

**How it showed.** A removed machine joined another pool with the same token. A server of the first pool then restarted without files, with a `--machines` that still began with the removed machine. It stored the other table, and never rejoined (4 of 4 runs).

**Cause.** A server without a pool took the first recorded table that it received.

**Fix.** Such a server adopts only a table that lists it. Until then it stores nothing, reports no pool, and polls the machines of `--machines` too.
Exiting when the listed machines disagree would not help if only the removed machine answers.

**Test.** `MachineTest.EmptyServerIgnoresTheTableOfAnotherPool` in `tests/replication/machine_test.cc`.
