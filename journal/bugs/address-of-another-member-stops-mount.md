# A mount failed for good when a primary's address passed to another partition

**Who found it.** Independent testing of changes to a running pool.

**How it showed.** All servers restarted, and two machines had exchanged their IP addresses. Or a repaired machine replaced another one while a host was paused. The mount logged `the server now has another pool`, and every call gave EIO, although a new mount read all files.

**Cause.** The host kept its primary after a poll had found another member there. The handshake names no member, and the other member's history lacks the host's batches, which looked like lost changes. That verdict is final.
The poll's connection also stayed open, so the name was never resolved again.

**Fix.** [Another member's address counts as unreachable](../servers/pool-identity.md#running-hosts), and its connection is closed. A lost history is final only after a status from the same address has shown the expected member.

**Test.** `tests/regressions/machines/restart_with_other_addresses_stops_mounts.py` and `paused_host_fails_after_spare_is_reused.py`.

**Cost.** One more connection before a host gives up on a pool.
