# A machine whose large packets reached only hosts won its tickets

**Found by** independent testing of [the fix for an arbiter with a wrong MTU](arbiter-without-large-packets-prevents-failover.md), which had caused it.

**How it showed.** Packets above 1,200 bytes were dropped between one machine and both other servers. It won against its healthy backup, and confirmed writes alone. After its replacement the member needed `promote --force`, and was an older copy.

**Cause.** A host's answer ended the whole deferral of a claim, including the part that requires a padded exchange with the arbiter. Both replicas had that answer, and the faulty one was first. `ReplicaCutTest` destroyed only machines that were cut from hosts.

**Fix.** A host's answer skips only to that last part. A padded poll has a ticket ID of its own, so the reply to an earlier, small poll triggers no claim. The size of the reply cannot tell them apart, since an arbiter of level 1 does not pad it.

**Cost.** If the arbiter's own link drops large packets, a failover waits at least 2 s.

**Test.** `tests/regressions/record/server_without_large_packets_to_peers_wins.py`.
