# A mount after a crash failed during a failover

Found by independent testing of memory servers and partitions. A killed daemon was mounted again while a server failed, and exited with "Connection refused".

The revocation of its predecessor was tried once. A join, a rejoin and `poolfs fence` now repeat it, and wait like a batch. The monitor still tries once in each round: waiting there
would keep it from expiring other hosts while a data member is down.

Tests: `tests/regressions/servers/mount_after_crash_fails_during_failover.py`, and `ReconnectionTest.RevocationWithRetriesWaitsForTheServerAndIsInterruptible`.
