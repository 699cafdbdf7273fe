# An isolated replica won the ticket

Found by independent testing of memory servers and partitions. A machine lost its partner and all hosts, but not the arbiter. It won about half of the tickets, and all hosts got EIO.

Both replicas claimed as soon as their timeout ended. One that no host has reached during the second half of that timeout now defers its claim, until a host reaches it or five more
timeouts have passed. Stalled hosts poll both replicas every 20 ms, so a replica that they need is not delayed. A closed log is still followed by a claim at once.
The deferral only delays a message, so the Spin model is unchanged.

Cost: without hosts, a failover after a pause or a partition takes 2.4 s instead of 0.4 s.

Tests: `tests/regressions/servers/machine_that_reaches_only_arbiter_wins_ticket.py`, and `ReplicaRaceTest.ReplicaThatReachesOnlyTheArbiterLosesTheTicket`.
