# Two `mkfs` commands overwrote each other

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Without `--force`, two of six commands for one empty file succeeded.

**Cause.** Nothing excluded another command, or a mount, between the check and the rename.

**Fix.** `mkfs` holds the old file's exclusive lock across both. A process that gets the shared lock checks that the path still leads to its file.

**Test.** `tests/regressions/operations/racing_mkfs_overwrites_pool.py`.

**Failed attempt.** At first a command took the lock before it refused. That made the winner fail when it opened its pool to print the result, and would have failed a mount too.
