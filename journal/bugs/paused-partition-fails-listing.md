# A paused partition failed listings after 2 s

With `--allow-other`, `opendir` gave ETIMEDOUT, and `fstat` of a remotely resized file ESTALE, while one partition did not answer. Both should wait for `--reconnect-timeout`.
The final check of the promises found it, in 5 of 5 runs.

## Cause

A request that waits for the kernel counts intervals of 100 ms, and [ends after 2 s](../mount/mount-timeouts.md) in case of a deadlock. It probes the pool in each interval, so that an outage counts as one.
The probe was the load of the rename version. Partitions moved that load to the host's home partition, so that an ordinary lookup needs no fixed server, and the probe silently moved with it.

## Options

| Option | Verdict |
|---|---|
| Count no interval while the host has an unanswered request | A busy host always has one, so a deadlock would never end |
| Probe the other partitions only before the timer expires | An outage that ends just before leaves no time for the request |
| Probe all partitions in each interval | **Chosen.** One batch, and only for a request that has waited for 100 ms |

Such a request now also waits for a stopped partition that it does not need.

`servers/paused_partition_fails_listing` failed 3 of 3 runs before, and passed 5 of 5 after.
