# After a restart of all servers, `promote --force` overwrote the intact copy

**Who found it.** Independent testing of maintenance procedures.

**How it showed.** One bit was flipped in a running primary. With no host mounted, the servers were stopped, the backup first, and started again. The member waited, and `promote --force` selected the damaged file, whose catch-up overwrote the intact page.

**Cause.** The server that stops last becomes sole and raises its term, even without a batch. `promote` compared checksums only within one term.

**Fix.** A replica's status has the checksum of its undamaged content. If the latest file is damaged, and another file has a verified checksum of that value, `promote` selects that one. The checksum covers the batch history, so that file lacks no change.

**Cost.** The status has 8 more bytes. The member still waits for `promote --force`, because the equal checksums do not rule out a later third replica.

**What remains.** If a host wrote between the two stops, the damaged file is the only current one, and `promote --force` copies its damage. The sums of its pages ended with its process, so the damaged page is unknown.
Independent testing confirmed that, and found that any connection suffices, since it adds a run to the history, which the checksum covers. No fix was tried.
The expected failures are `servers/write_between_server_stops_overwrites_intact_copy` and `servers/status_between_server_stops_overwrites_intact_copy`.

**Test.** `tests/regressions/servers/restart_of_all_servers_overwrites_intact_copy.py`.

**Later.** The sums file of the [page repair](../servers/page-repair.md) locates the damage after a restart, and the join repairs it from the older file. Both expected failures pass. `promote` needed no merge of the two files.
