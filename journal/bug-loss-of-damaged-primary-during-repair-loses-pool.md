# The loss of a damaged primary during `fsck --repair` lost the pool

**Who found it.** Independent testing of maintenance procedures.

**How it showed.** One bit was flipped in a primary, and that server was killed and lost its file during the repair. The file of the intact backup was `incomplete`, so `promote --force` refused it.

**Cause.** [The repair](bug-repair-removes-file-with-intact-replica.md) always made the backup catch up, whichever file was damaged.

**Fix.** If the backup has no damaged page, the primary gives up its role instead, which equals its restart. It does so only if the backup has a valid ticket. Otherwise the repair fails, and removes nothing. With `--machines`, the repair then waits for the handover back.

**Cost.** The repair of a primary causes a failover, and needs the arbiter. The member has one copy during the catch-up, as before, but now the intact one.

**What remains.** If both files are damaged, the backup still catches up, and the loss of the primary meanwhile loses the member. A repair through the open log would avoid that, and was not attempted.

**Test.** `tests/regressions/servers/loss_of_damaged_primary_during_repair_loses_pool.py`. Also, 36 repairs of the primaries of three machines beside a writing mount gave no error and lost no file.
