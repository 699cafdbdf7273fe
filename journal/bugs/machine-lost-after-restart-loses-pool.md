# One machine that was lost after a restart lost the whole pool

**Found by** independent testing of durable pools.

**How it showed.** All servers stopped cleanly and started again, and one machine was lost before the pool was redundant. 30 of 30 files were gone in 6 of 6 runs.
`promote --force` said that no running replica had a complete file, although the partner's file was equal to the lost one.

**Cause.** A resumption makes one replica sole and joins the other. The target stored `kIncomplete` at the first record of the log, before it had compared anything.

**Fix.** The target stages the join, and the primary holds its replies meanwhile (rule 27). [The design](../servers/staged-joins.md) has the options and the cost.
The same mistake was in every other join of a complete partner, as after a reboot, a false failover or a promotion. Those are staged too, up to 8 MiB.

**Tests.** `tests/regressions/disks/machine_lost_after_restart_loses_pool.py`. The sweep `restart` destroys either file at each transition, promotes, and requires every confirmed write. Each random seed does that once.
Before, the simulator counted a restart as three faults, and accepted any member that did not serve. The defects `replication27-*` restore the old logic, and are caught.
