# A removed machine that had joined another pool took over its old URL

**Who found it.** Independent testing of changes to a running pool. The last three rows are from a review of the code.

**How it showed.** Both pools had the same token.

| Situation | Effect |
|---|---|
| The URL's own machine was paused for 1 s | The mount succeeded, with the other pool's files |
| All machines answered | The mount was refused, although the URL may stay unedited |
| Another pool's file was copied over a running replica | New mounts were refused, although its partner served |
| A running host polled the reused address | It adopted the other pool's machine table, and then ignored its own for good |
| An address passed to the other pool while `poolfs grow` ran | Nothing kept it from extending that pool's files. At its start, it was refused |

**Cause.** An address stood for a pool. The first table that arrived within 200 ms won, a host merged a table before it checked the status, and the commands checked no identity.

**Fix.** The machines' replies [select one pool ID](../servers/pool-identity.md#opening-a-pool). Hosts and commands treat every server with another ID as unreachable.

**Test.** `tests/regressions/machines/mount_gets_pool_of_reused_machine.py` and `reused_machine_blocks_mounts.py`, `PoolSelectionTest` and `TwoPoolsTest`.

**Cost.** If a machine of the URL is silent, and the pool does not know one of the listed names, opening it takes 1 s longer.
