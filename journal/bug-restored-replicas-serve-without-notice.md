# A new mount cannot notice that all replicas were restored

Open, and no fix is possible within the pool. [The simulation's design](replication-simulation.md) admitted it, and a script confirmed it.

With all servers stopped and every file restored from one backup, each byte that a server or a new host can read equals that of the moment of the backup. A start at that moment must
succeed, so this one does too. A witness would have to lie outside the backup, such as a file of the arbiter. It would be missing after a move or a reboot, which must succeed, and it would
refuse the restore that the operator intends. A running mount is such a witness, and fails with EIO. If only some members are restored, the high-water marks of the others show it.

Test, expected to fail: `tests/regressions/servers/restored_replicas_serve_without_notice.py`.
