# An idle mount failed after many restarts

Found by independent testing of replicas. After 66 restarts of one machine, a mount that had transferred no data meanwhile gave EIO for good.

A host renewed its run of a data member only when it used that member, and the history keeps 124 runs. [Storing a run at its first client](flapping-machine-makes-pool-unmountable.md)
was not enough: the script still failed, because its `status` is such a client.

A thread of each host now sends one fence to each data member every second. After a failure it reconnects, and verifies and renews the high-water marks. A handshake at each new term
was rejected, because it would miss members without a replica.

Cost: one small batch per second for each host and data member. An idle host now notices an outage too, so `--reconnect-timeout` counts from then and not from its first call.

Tests: `tests/regressions/servers/idle_mount_fails_after_rolling_restarts.py`.
