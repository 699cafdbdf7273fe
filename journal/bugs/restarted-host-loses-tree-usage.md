# A restarted host leaves a tree's size too low

**How it showed.** Independent testing stored 10 MiB, killed the host and started it again at once, as systemd does. `status` never showed those bytes, so the budget did not cover them.

**Cause.** A dead host's unreported usage is restored by a recount, which the monitor requests when it expires or recovers a host. A joining host prefers a dead record, and takes it over without the monitor.

**Fix.** That takeover counts as a recovery, in `poolfs_mount_recovered_hosts_total` too.

**Test.** The first script depended on the kill preceding the host's next report, and passed on the unfixed program in one run. `EvictionTest.HostThatTakesTheRecordOfADeadOneCountsTheTree` uses a host that never reports.
