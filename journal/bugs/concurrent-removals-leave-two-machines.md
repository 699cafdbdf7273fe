# Concurrent removals left two machines

**Who found it.** Independent testing of `poolfs machine`.

**How it showed.** Two `machine remove` commands ran at once on four machines. In 4 of 4 runs at least one hung, and a partition had no arbiter. On five machines, each moved replicas to the machine that the other was removing.

**Cause.** The machine count depends on all partitions, while the table orders only the changes of one partition. Each command checked the count once, before the other had moved anything.

**Fix.** Commands take a lock on each machine that answers, in sorted order, and load the table afterwards. The lock is a lease of 5 s, which is renewed twice a second.

| Option | Against |
|---|---|
| Only repeat the check before each move | Both commands can pass it before their last moves, and each still fills the other's machine |
| Fail when the table changes unexpectedly | Both commands usually fail, each with an unfinished move |
| A lock that ends with its connection | A command that is cut off keeps it, and the server's sessions would need state for it |
| **A lease** | The repetition of a killed command waits up to 5 s |

A command that is paused for longer than its leases can still overlap with another. So the count is also checked before each move. No data depends on the lock.

**Test.** `MachineTest.SecondOfTwoConcurrentRemovalsIsRefused` in `tests/replication/machine_test.cc`.
