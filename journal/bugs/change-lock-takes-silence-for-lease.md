# The lock of the machine commands took silence for a lease

**Who found it.** A review of the servers' code.

**How it showed.** Only by reading. A machine that missed the request for its lease counted as locked, and the results of renewals were discarded. A command that was paused for 5 s went on beside another.

**Cause.** The lock was taken once, and never checked.

**Fix.** Before each move, and before a growth, each machine must grant the lease again, unless it is being removed and is silent. If another command has one, the command releases all and queues again. It then merges the tables, and plans anew.
A majority would not do, since the removal of lost machines must work without them. A pause between the check and the move's publication can still overlap one move with another command, which [loses no data](../servers/table-hides-no-file.md).

**Test.** `ChangeLockTest` in `tests/replication/machine_test.cc`.

**Cost.** One request to each machine for each move. No move begins while a remaining machine is silent.
