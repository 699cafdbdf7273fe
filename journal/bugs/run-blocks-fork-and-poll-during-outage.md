# poolfs run: blocks fork and poll during outage

**Who found it.** Independent testing of the clients.

**How it showed.** `fork` and `select` on a pipe waited for the memory server.

**Cause.** Both first reopened every descriptor on the mount.

**Fix.** [The kernel opens every descriptor](../mount/kernel-descriptors.md). That entry has the rejected fixes and the cost.

**Test.** `tests/regressions/connectors/run_blocks_fork_and_poll_during_outage.py`.
