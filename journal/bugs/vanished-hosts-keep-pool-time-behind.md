# Vanished hosts kept the pool time behind every clock

**Who found it.** Independent testing with short-lived hosts. Version 1.2.0 has the bug too.

**How it showed.** Three hosts vanished, and the pool was idle for 20 s. From then on, two hosts ran at a time, and each vanished within its lease. Every timestamp stayed 20 s old, although all clocks were correct.

**Cause.** A joining host [continues from the last time](joining-host-moves-pool-time.md) while its peers may only be paused. A heartbeat older than 2 s then voted for no change, because it may precede a step.
Vanished hosts stayed the majority, although each had reported the same lag.

**Fix.** An old heartbeat votes for the counting host's clock if both have the same skew, within 2 s and a quarter. After a step, a correct clock has no skew, so the vote cannot be used twice.
Hosts that run one at a time have different skews. For them, the pool time steps to the earliest wall time in any live heartbeat, which every clock has passed.

| Other option | Verdict |
|---|---|
| Old heartbeats abstain | One wrong clock moves the time while the others are paused, which is the earlier bug |
| Old heartbeats vote for their last skew | After the step they still do, and a single clock that is ahead moves the time again |
| A tolerance of 0.5 s | Built. A join that sees no tick adds 0.3 s, so the skews did not match, and a lag of 89 s remained |
| Step to the median wall time | Built. It steps after each join, and a long step restarts the age of every heartbeat. With 20 hosts an hour apart, the lag still reached 10 h, which is the median of all 20 |

**What remains.** If no two hosts overlap, and each vanishes within a lease, the pool time lags by the idle periods within the last two leases of running time. A single joining host cannot be told from a wrong clock beside paused hosts.

**Why no host can remove that lag.** Compare two runs in which host A stores its last heartbeat at the time *t*, and host B then joins with a clock that shows *t* + 1 h.

| Run | A | B's clock | The right pool time |
|---|---|---|---|
| 1 | Vanished an hour ago | Correct | *t* + 1 h |
| 2 | Paused a second ago | An hour ahead | *t* |

The pool has the same bytes in both, and has no clock of its own. Until A resumes or a lease has passed, B reads the same values in both runs, and so stamps the same times. One run therefore gets a wrong time.
The same holds for each further host, since the hosts before it may share one wrong clock source, and be fewer than the paused ones.

| Choice | Effect |
|---|---|
| B trusts its clock | In run 2 a minority moves the pool time ahead, and running 10% slower takes ten hours to undo one hour |
| B waits a lease before it joins | A paused or dead host then blocks others, and a host that lives for less than a lease never starts |
| A memory server's clock votes | It needs a new request, and does not help a mapped pool. Not built |
| B continues from *t* (kept) | In run 1 the times are old, but still ordered as the changes are. The lag ends once one host has run for two leases |

**Tests.** `HostFarmTest.PoolTimeCatchesUpWhileMostHostsHaveVanished` and `HostFarmTest.IdlePeriodsBetweenVanishedHostsDoNotAccumulate`.
