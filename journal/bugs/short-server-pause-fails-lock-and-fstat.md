# A short pause of the server failed flock and fstat

**Who found it.** Independent testing of load under faults.

**How it showed.** ESTALE after 2 s, although the reconnect timeout was 15 s.

**Cause.** The timeout that ends a self-deadlock of a loopback call also counted its wait for the server.

**Fix.** `DeadlockTimer` counts intervals of 100 ms, and reads the pool between them. So a pause counts as one interval, and an outage gives its own error. See [the list of timeouts](../mount/mount-timeouts.md).

**Test.** `tests/regressions/load/short_server_pause_fails_lock_and_fstat.py`.

**Limit.** The probe reads metadata. A pause of a data member alone, or a slow link, still counts, against 60 s for a refresh.
