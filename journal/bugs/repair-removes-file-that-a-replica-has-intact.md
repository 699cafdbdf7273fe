# `fsck --repair` removed files that a replica had intact

**Who found it.** Independent testing of durable pools.

**How it showed.** In two ways, each with one damaged data block in one replica.

1. The damaged replica was still catching up when the command verified the replicas, so it was skipped. It then took the primary role back, and the command removed the file from both replicas.
2. The primary's machine rebooted while its damaged backup was verified. The command printed `repaired 0 of 1 damaged pages`, and removed the file.

**Cause.** The command verified the replicas first, and then believed whatever the current primary returned. Nothing tied the two phases together, and in a large pool hours lie between them.
In the second case, the guard against a missing backup also used the report from before the verification.

**Fix.** [Every read of the repair is verified](../servers/verified-reads.md) by the primary that serves it, which repairs the page from its backup. A page that it cannot repair stops the command.
So the repair sees only damage that a primary has accepted while its running backup had no intact copy either. The guard now compares the reports from before and after the verification.

**Test.** `tests/regressions/disks/repair_beside_catch_up_removes_intact_file.py` and `repair_after_failover_removes_intact_file.py`. `DamagedPrimaryTest.Repair*` damage a name, an inode record and a data block, with and without a backup.

**Cost.** One more round trip for each batch of the repair, and a page sum for each page that it reads.
