# An empty server exited if it started before its network

**Who found it.** Independent testing of `poolfs machine`.

**How it showed.** After a machine change, a server without files started with a reordered `--machines` while its link was down. Once the link was up, it exited, and blamed the order.

**Cause.** Without an answer, a server must assume a new pool, and places its replicas by `--machines`. It compared them with their peers before it had polled the table.

**Fix.** A replica without a file ignores a mismatch with its peer if a listed machine has a recorded table. When that table arrives, each replica that it lacks and that has no file is stopped at once.
The expected partition count follows the table. Waiting for an answer before listening was no option, since the servers of a new pool would wait for each other.

**Wrong guess.** The first fix looked at the table version in the peer's status. The assumed peer can be a port without a replica, which has none, and the server still exited.

**Test.** `MachineTest.EmptyServerWithAnotherListRejoinsIfNoMachineAnswersAtItsStart` in `tests/replication/machine_test.cc`.
