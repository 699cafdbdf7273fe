# A new mount caused no handover

Found by independent testing of memory servers and partitions. One machine reached the other servers but no host, and every new mount failed with "no replica is the primary".

A backup asks for the role only when a host reports that it is stalled, and the wait for the first primary did not count as a wait. It does now.

Cost: a command on a machine that alone cannot reach an idle primary causes a handover.

Tests: `tests/regressions/servers/mount_fails_while_primary_reaches_no_host.py`.
