# A removed machine was still an arbiter

**Who found it.** Independent testing of `poolfs machine`.

**How it showed.** `machine remove` said that the machine could be stopped. It was stopped, and another machine was killed at once. In 4 of 5 runs a partition had no primary. With 0.3 s between the two, none failed.

**Cause.** The command waited for valid tickets, but a ticket of the removed machine is valid until its primary has applied the last table and has polled again.

**Fix.** The command waits until both replicas of each partition follow the last table. With a table, a primary reports a valid ticket only if the arbiter is listed and the backup has acknowledged the ticket.
A replica gets its arbiters before its table version, and under one lock. A delay in the command would have depended on the load.

**Wrong guess.** The first test only killed two machines and waited for primaries. It passed 3 of 3 runs without the fix. It now also compares each replica's table version when the command returns.

**Test.** `MachineTest.RemovalReturnsAfterTheLastTicketOfTheMachineIsReplaced` in `tests/replication/machine_test.cc`.
