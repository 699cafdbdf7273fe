# A primary that reached only its backup never handed over

**Found by** independent testing with recorded histories.

**How it showed.** A machine lost its link to the arbiter's machine, and a second later to all hosts. The member kept two current copies, and all hosts got EIO, in 4 of 4 runs.

**Cause.** A handover required that the *primary's* arbiter answers. The simulator's 17 faults had no such cut in two steps.

**Fix.** It requires that the backup has acknowledged the latest ticket and reaches its arbiter. The former primary needs the arbiter only if the handover fails.

**Tests.** `tests/regressions/record/primary_that_reaches_only_its_backup_keeps_its_role.py`, and `ReplicaCutTest`, which catches `replication17-handover-needs-arbiter-of-primary`.
