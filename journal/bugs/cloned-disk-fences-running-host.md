# The clone of a machine fenced the original

[The design](../core/reboot-proof.md) admitted this, and a script confirmed it on version 1.1. A clone with the same firmware UUID took the original's boot record for its own earlier boot. It recovered
the record of a running mapped host, and acquired its `flock`.

A join, `fence` and `mkfs` now watch the heartbeat of a live record for four intervals before they accept a reboot. If it advances, they remove the boot record.

An original that is paused or expired at that moment is still declared dead. The clone then has the same disk, firmware and pool content as a machine that has rebooted, so no test can tell them apart.

Cost: the first mount after a power loss waits for up to a second for each of its machine's records that has not expired.

Tests: `tests/regressions/servers/cloned_disk_fences_running_host.py`.
