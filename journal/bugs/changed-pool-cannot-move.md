# After one `poolfs machine` command, a pool could not be moved or restored

**Who found it.** Independent testing of the operator's tools.

**How it showed.** All files of a stopped pool were copied to machines with other names. Each server logged that it had no replica, and that its files were outdated. `promote --force` found no file.

**Cause.** The copied `POOL.machines` overrides `--machines`, and nothing could change a name in it without a primary.

**Fix.** Servers [run unlisted files](../servers/table-hides-no-file.md), so `promote --force` can see which machine of its URL has the replicas of which silent machine of the table. It records the new names, and then promotes as usual.

| Option | Against |
|---|---|
| A server renames the machine whose sites equal its files | A moved replica has the same file index on every machine, so a removed machine with old files could take the place of its working replacement |
| Discard the table, and use the placement of `--machines` | The moved files have other indexes, and a machine runs one replica of a partition |
| A new command | One more step. Copied files need `promote --force` anyway |

**What remains.** A copy that reaches the original machines with the same token joins their pool, since its table names them. Its restored files are not removed.

**Test.** `tests/regressions/machines/changed_pool_cannot_move_to_other_machines.py`.

**Cost.** None.
