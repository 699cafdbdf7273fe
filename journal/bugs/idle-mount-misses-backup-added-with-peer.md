# An idle mount missed a new backup

Found by independent testing of memory servers and partitions. Each member gained a `--peer`. When member 1's first server was killed, a mount that had not used it meanwhile gave EIO.

A host learns from a handshake that a member is replicated, and an idle host made none. It now [polls each data member](idle-mount-fails-after-rolling-restarts.md).

Tests: `tests/regressions/servers/idle_mount_misses_backup_added_with_peer.py`.
