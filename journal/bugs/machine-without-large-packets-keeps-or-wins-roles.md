# A machine that passed only small packets kept its roles, and destroyed the healthy copies

**Found by** independent testing with recorded histories.

**How it showed.** One machine lost its packets above 1,200 bytes, as behind a switch port with a wrong MTU.
Without writes it kept its primaries, `status` called them redundant, and reads gave EIO after 15 s (4 of 4 runs).
With writes its log stalled, it blamed its backup, and it won the ticket. When that machine was then replaced, the pool was lost (7 of 7).

**Cause.** Statuses, heartbeats and claims are small, and were the only evidence that a replica works.

**Fix.** Each log carries probes of 9 KiB (rule 29), and a claim needs an exchange of that size with a host and with the arbiter, or waits 2 s for each (rule 4). [The design](../servers/evidence-for-a-claim.md) has the options and the cost.

The simulator's new cuts then showed the same for a limit only between a primary and the hosts: 2 of 6 reads gave EIO on real servers. A stalled host now probes both replicas, and asks for a handover.

**Tests.** `primary_without_large_packets_to_hosts_keeps_its_role.py`, `server_without_large_packets_destroys_backups.py` and `server_without_large_packets_keeps_its_roles.py` in `tests/regressions/record`.
`ReplicaCutTest` runs each subset of peers and directions with a size limit, and catches the defects `replication29-*` and `replication04-first-poll-resumes-claim`.
