# The clone of a machine fences the paused original

It is what [the fix for a running original](cloned-disk-fences-running-host.md) left, and a script confirmed it. A clone with the same disk and firmware UUID
recovered the record of a mapped host whose daemon was stopped. That host can still complete a store when it resumes.

Watching the heartbeat fails here, since a paused host has none. The clone has the same disk, firmware and pool content as a machine that has rebooted.
Only giving up the automatic recovery after a reboot prevents it, and [that was done](../core/fence-only-on-proof.md).

Test: `tests/regressions/servers/cloned_disk_fences_paused_host.py`.
