# The loss of a damaged primary during `fsck --repair` lost the pool

**Who found it.** Independent testing of maintenance procedures.

**How it showed.** One bit was flipped in a primary, and that server was killed and lost its file during the repair. The file of the intact backup was `incomplete`, so `promote --force` refused it.

**Cause.** [The repair](repair-removes-file-with-intact-replica.md) always made the backup catch up, whichever file was damaged.

**Fix.** If the backup has no damaged page, the primary gives up its role instead, which equals its restart. It does so only if the backup has a valid ticket. Otherwise the repair fails, and removes nothing. With `--machines`, the repair then waits for the handover back.

**Cost.** The repair of a primary causes a failover, and needs the arbiter. The member has one copy during the catch-up, as before, but now the intact one.

**What remains.** If both files are damaged, the backup still catches up, and the loss of the primary meanwhile loses the member. A repair through the open log would avoid that, and was not attempted.
Independent testing confirmed it, and found two effects of the fix. Losing the former backup during the catch-up now loses the pool, where it lost one file before. With `--peer`, the roles stay exchanged, which cuts off a host that reaches only the former primary.
The fix stays: a machine with damaged memory is the likelier one to fail next, and a write during the repair no longer loses a file. The expected failures are `servers/loss_of_primary_during_repair_of_both_copies_loses_pool`,
`servers/loss_of_backup_during_repair_of_primary_loses_pool` and `servers/repair_cuts_off_host_that_reaches_only_primary`.

**Test.** `tests/regressions/servers/loss_of_damaged_primary_during_repair_loses_pool.py`. Also, 36 repairs of the primaries of three machines beside a writing mount gave no error and lost no file.

**Later.** The [page repair](../servers/page-repair.md) replaced this fix. It changes no role and makes no file incomplete, so the three expected failures pass.
