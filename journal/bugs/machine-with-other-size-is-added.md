# A machine with another `--size` was added

**Who found it.** Independent testing of `poolfs machine`.

**How it showed.** `machine add` changed the table, the new server exited, and the command waited with "Connection refused".

**Cause.** A server compared its creation options with the pool only when it created its first file.

**Fix.** A server without replicas compares them at its start, before it listens. It exits with the cause, and `machine add` then refuses the machine.
Sending the options to the command would have needed a new message, and would report the mistake later.
If no primary answers at that start, the comparison still waits for the first file. A port that another program occupies also shows only then.

**Test.** `MachineTest.NewMachineWithAnotherSizeExitsBeforeItCanBeAdded` in `tests/replication/machine_test.cc`.
