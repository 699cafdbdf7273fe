# `cluster restart --server` stopped the only current replica

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With replica 1 dead, it restarted replica 0 first, so that no server had the pool.

**Cause.** The order was that of the indices.

**Fix.** Servers that are dead, paused or behind come first. The existing wait for redundancy then precedes each other restart.

**Test.** `tests/regressions/operations/cluster_restart_stops_only_copy.py`.
