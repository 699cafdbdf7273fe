# A slow server kept its roles

## Problem

Only 400 ms of continuous silence caused a failover. A server that was stopped for 200 ms of every 300 delayed every host for as long as
that lasted, and at half of capacity the latency reached 12.7 s. Killing the same server cost 33 ms. `status` showed nothing
(`servers/slow_server_keeps_its_roles`).

Excluding a server is always safe, because it is the step that a timeout takes: close the log, and claim the ticket. The Spin model
already lets that happen at any time, so it is unchanged. The difficulty is that each exclusion gives up a copy, so the decision must be rare and right.

## Who measures

| Option | Verdict |
|---|---|
| A shorter failover timeout | Every hiccup costs a catch-up, and the server rejoins at once |
| The server measures its own timer, and resigns | Misses a slow link |
| Hosts report latencies | They cannot tell a slow primary from a slow backup, and one host with a bad link could move roles |
| **The partner measures the gaps between status replies, with the arbiter as the control** | Chosen. It adds no message. It counts ticks, which a stalled process lacks, so the slow replica blames nobody. A replica behind a slow link finds its arbiter slow too |

## Overload

An overloaded server answers late as well, and its partner would be overloaded in turn. The first idea was its CPU time. That fails in
both directions: a stalled server with many cores still uses several, and threads that sleep on the replica's mutex use little. The server instead reports
an overload if an event loop has had a queue for 50 ms while its timer ran on time. A process that its cgroup throttles looks
stalled, and can be excluded. A link that file data saturates is not recognized either, but data is striped, so
several machines are then slow, and none is excluded.

## At most one

Pairs are independent, and have different arbiters. Gossip through the arbiters would have needed expiry times in a class without a clock.
Instead, a replica first names its suspect in its status, and 1.6 s later fetches the status of every replica. It proceeds only if nobody
names another suspect, and every other member is redundant. Of two replicas with different suspects, at least one sees the other's, as with two flags.

## Who wins

Closing the log makes both replicas claim, half a round trip apart, so the slow one could win. A replica that reads in its partner's
status that it is suspect therefore delays its claims by one failover timeout. If the healthy machine fails just then, that failover takes 400 ms longer.

## Flapping

The partner begins no join until the excluded server has answered promptly for 4.8 s. That probation doubles with each exclusion, up to
10 minutes, because a machine that is slow only under load passes every probe while it is excluded. A restarted process joins at once.

The first version kept its evidence across failovers. `ReplicaThatReachesOnlyTheArbiterLosesTheTicket` cuts a link twenty times in a
row, the silences added up to a suspicion, and redundancy no longer returned in time. That evidence now counts only within one pairing. Stalls above the failover timeout [are counted separately](../bugs/server-with-long-stalls-flaps.md).

## Measurements

Single runs on a machine whose load average was three times its cores, with two hosts over HTTP.

| Fault | Result |
|---|---|
| One of 3 machines is stopped for 200 ms of every 300, at 1,000 operations/s | Excluded from both members after 2.4 and 2.6 s. No error, and the longest call took 255 ms |
| The same for one of 6 machines | Excluded from its six members after 2.3 to 2.6 s. No error, and the longest call took 403 ms |
| Two of 6 machines | Neither is excluded, and `status` names both. One member had a handover by rule 17 |
| One of 3 machines delays each packet by 150 ms, with one idle mount | Excluded after about 3.5 s |
| No fault, and 512 clients in a closed loop, of whom the listeners refuse some | No role moves |

## Limits

Gaps below 100 ms are not noticed, so a server that is 50 ms away keeps its roles. Only the hosts' `server_round_trip_seconds` shows it.
With `--peer`, a server knows only its own member, so each member can exclude one replica.

## Every condition of an exclusion

The manual had these details at 3dff1cef, and now has a summary.

A server is *slow* while it spends a third of the time in silences above 100 ms, which is a quarter of `--failover-timeout`. `poolfs status` then names it in a warning.
After about 3 s, its partners *exclude* it: they win their tickets, and continue with one copy. That counts as the pool's one failure, so repair or replace the machine.

| No server is excluded while | Reason |
|---|---|
| Its requests queue, although it runs without stalls | Its partner would be overloaded too. `status` calls it overloaded |
| Another machine is slow, excluded, stopped or catching up | That would be a second failure. With `--peer`, only the member's own servers count |
| The arbiter is slow too | The fault may be in the partner's network |
| No host reaches the partner | The partner would serve nobody |

An excluded server catches up after it has answered promptly for 5 s, or at once after a restart. That probation doubles with each further exclusion, up to 10 minutes, and is reset after an hour without one.

A silence above `--failover-timeout` causes a failover, whatever the state of the other machines. The third such failover excludes a server that has been silent for a third of the time since the first. Its probation is always 5 s.
A smaller delay shows only in the hosts' [round-trip times](../../docs/operations/maintenance.md#metrics).
