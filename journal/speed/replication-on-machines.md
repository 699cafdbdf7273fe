# Replication on separate machines

## Problem

Replication had run only on one machine. This is its independent check on virtual machines.
The promises held, and most speed targets were missed.

| Promise | Evidence |
|---|---|
| P1, P2, P4 under P6 | `poolfs_fault client` and `lock-client` record every call through mounts and HTTP, in a tree without eviction. No fault is declared, so the checker excuses no error. `poolfs bench` verifies every byte |
| P3 under P6 | No error on any host, and the merged timeline of `bench` beside the servers' logs |
| P5, and no leak | `fsck` after the run. No call was refused, so this is weak evidence for P5 |
| An old or empty server catches up before it answers | The records, since each such server becomes a primary again |
| One command on each machine, also on a replacement | The README's command, with `--metrics-listen` added |

## Set-up

The load is `bench --mix publish=17,race=3,hit=50,miss=30 --zipf 0.9 --shared-names 20k --sizes medium --external-eviction` in four pinned
directories, and a budget of 100% keeps the pool 90% full. Its latencies count from the scheduled start, so they include the wait behind
earlier operations. It takes a missing object for an evicted one; only the recording clients can notice a loss. Times are in ms.

The network is a tunnel in user space with a round trip of 1.3 to 4.7 ms. Plain TCP between two machines carried 40 to 230 MB/s, and the same
run's median varied by 60% within three minutes. With 8 servers, each log must carry about 50 MB/s, and one link could not. So the pool has
12 servers and 24 GiB, and the slowest of 45 machines were left out. A data member has 2.1 GB, and its log carries 38 MB/s.

## Faults that were found

### Every thread recovered by itself

At b30c42d, with 48 two-core hosts at only 8,000 operations/s, the longest operation took 2,582 after a pause, 2,458 after a power loss, and 3,084 after a
handover that the servers finished in 70. Each thread opened its own socket, and then verified the witnesses of all members, which
needs a socket to each. Now one thread does each step while the others wait (`SingleFlight`), and one handshake ends all sockets of an earlier run.
The two changes were not measured separately. Afterwards 12 handovers took 243 to 1,408 over HTTP, with a median of 520, at 2.5 times the load but on 24 hosts.

### A host could lose a member for good

A host learned a replacement's address by a poll once a second. A small member catches up faster, so both known machines could be gone first.
`HostsFollowReplacementsWithNewAddresses` failed in 5 of 14 runs. With a poll every 50 ms while there is no backup, it passed 40 of 40.
A host that is paused while both machines of a member get new names must still be mounted again.

### A full pool collapsed

With 48 hosts at f504043, eviction fell behind after 80 s without a fault, and the pool reached 100%. Each host then read 20 MB/s from member 0,
which slowed eviction further, and throughput stayed at about a third. A second pool showed the same traffic. Six servers of that one were replaced meanwhile:
133,573 recorded calls had no error and no violation, but a publish took up to 31 s. The fixes are in the allocator and in
[eviction](../cache/automatic-eviction.md). Run 3 below has them, on 24 hosts.

### Wrong advice

A primary that began to claim its ticket logged "cannot prove that its file is the latest", and pointed to `promote`. The delay of that
warning now counts from the last time that either replica served.

## What did not lower the cost

With two copies a data server handled 11,000 packets/s in each direction in place of 4,000, and a quarter of member 0's were log records. So the guess
was that fewer packets would help. [The patch](replication-on-machines.patch) adds a pause between log sends, and lets the primary hold replies so that hosts
never ask the backup. These are single runs of 6 s on 48 hosts at the peak, on 20c0918 with the first fix:

| | HTTP miss p50 | HTTP hit p99 | HTTP publish p99 | Mount, operations/s of 20,000 |
|---|---|---|---|---|
| Unchanged, before and after the others | 6.9, 11.3 | 46, 162 | 98, 281 | 19,937, 18,966 |
| 400 µs between log sends | 13.6 | 143 | 327 | 17,440 |
| Held replies | 14.7 | 63 | 178 | 14,206 |
| Both | 15.2 | 63 | 136 | 13,436 |
| One copy | 4.3 | 25 | 47 | 20,030 |

Both together nearly halved member 0's packets, and raised the median. Neither was kept. Through mounts alone the peak was at the limit of
these machines even with one copy (hit p99 340 and 1,032), so the runs below send a fifth of it through mounts.

## The campaign

One pool went through all runs, on 24 four-core hosts, a quarter of them over `/dev/fuse`. They offered 16,000 operations/s over HTTP and 4,000 through
mounts, beside 48 recording clients and two lock clients.

### Run 1: every server is replaced (34c1a39, 600 s)

Each of the 12 machines was destroyed, and an empty one with a new name started 1 to 6 s later. The next, never a neighbour, followed after about 43 s,
so up to three catch-ups of different machines overlapped. 12.0 million operations had no error and no wrong answer. No failover lacked a fault.

| Machine | 2 | 4 | 0 | 6 | 8 | 10 | 1 | 5 | 3 | 7 | 9 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Longest HTTP operation | 2,068 | 1,563 | 1,985 | 2,730 | 2,537 | 1,200 | 2,303 | 1,821 | 1,919 | 1,231 | 1,878 | 1,235 |
| Longest through a mount | 1,764 | 1,543 | 4,135 | 2,695 | 1,891 | 1,116 | 2,302 | 1,553 | 1,715 | 1,262 | 1,886 | 6,334 |
| Seconds until `pool` is current | 29 | 21 | 13 | 59 | 116 | 49 | 63 | 63 | 59 | 18 | 18 | 17 |
| The same for `pool.1` | 21 | 46 | 34 | 24 | 18 | 81 | 12 | 45 | 78 | 78 | 54 | 45 |
| Plain copy for `pool` | | | | | | | 20 | 23 | 39 | 11 | 10 | 10 |
| Plain copy for `pool.1` | | | | | | | 10 | 24 | 13 | 16 | 31 | 22 |

The plain copies are 250 MB over the same idle link, minutes later, scaled to 2.14 GB. The sources of the first six no longer existed. The ratios are 1.2 to 6.0,
with a median of 1.8, and 3 of 12 exceed 3.

The servers decide after 400 to 500. The rest is probably the backlog: a link of 55 to 100 MB/s that already carries 38 drains it slowly. That was not isolated.

Over HTTP, the p99 of a publish and a hit were 157 and 115 in the 70 s without any event. The ten catch-ups without another failover had 121 to 195 and 70 to 157,
and one more had 369 and 178. Through mounts, one host fell up to 24 s behind after the last replacement, and stayed behind without a fault. So there is no baseline for a ratio.

### Run 2: pauses, partitions and power losses (34c1a39, 330 s)

The faults are those of run 3. The pool collapsed as above, 17 s into the first pause, and completed 60% of the load. Its 3.9 million operations had no error and no wrong answer.

The record of runs 1 and 2 has 592,630 calls, and the checker rejected one: the script unmounted a host during the final audit, whose fetch got ECONNABORTED. A complete
audit afterwards added no violation. The longest calls
took 2.1 s for a fetch and 16.6 s for a publish. `fsck` could not connect, because its URL named only destroyed machines.
Then all servers were killed and started with 94f8048, and needed no operator.

### The cost (94f8048)

An unreplicated pool on the same machines alternated with this one. Each cell is p50 / p99 in runs of 8 s at the peak, each after 5 s of a closed loop.

| | One copy | Two copies |
|---|---|---|
| HTTP miss | 3.8 / 11, 3.7 / 13, 3.7 / 12 | 7.1 / 17, 6.6 / 16, 973 / 2,785 |
| HTTP hit | 5.9 / 18, 5.8 / 20, 5.6 / 19 | 11 / 183, 11 / 262, 1,107 / 3,456 |
| HTTP publish | 7.9 / 37, 7.8 / 39, 7.7 / 37 | 16 / 248, 18 / 331, 1,275 / 3,792 |
| Mount hit | 12 / 40, 12 / 45, 12 / 40 | 22 / 172, 22 / 281, 1,510 / 5,436 |
| Mount publish | 19 / 72, 19 / 85, 19 / 62 | 42 / 361, 45 / 529, 1,778 / 5,973 |
| Closed loop, operations/s | 62,618, 60,798, 59,677 | 23,820; two runs missed their start time |

In the third run with two copies, the closed loop had left the pool 92 to 95% full, where eviction delays writes.

The likely cause of the tail and of the throughput is the log: all writes of a member cross one link, whereas hosts use 24. The slowest link's 55 MB/s
allows 29,000 operations/s. A miss touches no data member, and its p99 rose only 1.3 to 1.6 times. [replication-placement.md](../servers/replication-placement.md) continues from here.

### Run 3: the faults of run 2 again (94f8048, 250 s)

| Second | Fault | Longest HTTP operation |
|---|---|---|
| Before the load | Machine 0 pauses for 30 s | Not measured; 356 at the handover |
| 41 | Machine 3 is cut off for 8 s | 3,307, and then a backlog of up to 18 s, or 30 s through mounts, until about second 140 |
| 65, 90 | Machine 6 cannot send, and machine 9 cannot receive, for 8 s each | In that backlog |
| 118 | Machine 0 reaches no host for 10 s, and hands over | In that backlog |
| 138 | Machine 4 loses power, and its files | 5,530 |
| 160 | Machine 7 pauses for 30 s | 972 |
| 206 | Machine 1 loses power, and keeps its files | 2,793 |

All 5.0 million operations completed, with no error and no wrong answer. The 180,722 recorded calls have no violation, and the longest job took 4.4 s.
The pool now recovered by itself, but the cause of the long backlog was not isolated.
`fsck` then found the pool of all three runs consistent, with 192,182 inodes.

### Not measured

Ten minutes without a fault were not run. In the 1,180 s of runs 1 to 3, every failover had its fault, and the first pool that collapsed had none in five minutes.
Each kind of run was made once, and not three times.

## What is awkward

- After machines get new names, the old URL reaches nothing, although mounts continue. The error names only the timeouts.
- A server that is merely cut off still points to `promote` after 3 s.
- Machines 0 and 1 hold member 0 and a data member, so they carry twice the packets of the others.
- `fsck` over TCP took 175 s, with one round trip for each listing page and extent node.
- Once the load stopped after an overload, the pool was only 75% full.
- `ExistingPoolGainsACopyAndSurvivesTheLossOfItsFile` failed once with EIO in a parallel run, before clusters had their own loopback addresses. 180 later runs passed, so the cause is unproven.
  One path to that EIO existed: a new replica listens a second time after it has created its file, and exits if its port was taken in between. `cluster up` then reported success with one copy. It now fails with that server's log.

## The published cost of version 1.2

The manual had these details at 3dff1cef, and now has a summary. Commit 1b946112 recorded the ratios on one machine, and 327742b2 those on separate machines.

### Cost

A batch that only reads takes one round trip, as with one copy, and one that can write takes one and a half. Each written byte
crosses the network twice. A host has a second connection, to the backup, for each [request in flight](../servers/bounded-connections.md#the-limits-of-connections-and-transfers).

A primary is *busy* above its share of `--busy-rate`, which is 6,000 requests a second for a machine, if at least four requests arrive during each round trip of its log.
Hosts then send nothing to the backup, and those requests share one round trip of the log. The servers handle less than half the packets, and each batch takes about two and a half round trips.

These are ratios to one copy, in three runs on one busy machine, with 20 ms between any two processes
(`sudo bench/replication_cost.py build/release/poolfs --round-trip-ms 20 --seconds 20`, with and without `--http`):

| | Hit p50 | Hit p99 | Publish p50 | Publish p99 |
|---|---|---|---|---|
| HTTP | 1.09 to 1.30 | 1.02 to 1.15 | 1.44 to 1.48 | 1.35 to 1.53 |
| Mount | 1.30 to 1.47 | 1.24 to 2.70 | 1.26 to 1.47 | 1.23 to 1.74 |

A catch-up sends at most `--copy-window` (1 MiB) per round trip, divided among the members of a machine, which bounds the delay that it adds to other traffic.
Writes wait while its target is 32 MiB behind. After five to ten failover timeouts of that, the catch-up starts again.

### On separate machines

12 servers with 4 cores and 24 hosts with 2 ran on virtual machines, with round trips of about 2 ms and 104 to 324 MB/s between two servers.
Eviction kept a 32 GiB pool 88% full. [`poolfs bench`](../../docs/reference/performance.md#http-and-several-machines) offered 20,000 operations/s with `--sizes medium --external-eviction`, and verified every byte.
No run had an error or a wrong answer. Latencies count from an operation's scheduled start.

| Cost, in three runs that alternate with a pool of one copy | Target | Measured |
|---|---|---|
| HTTP hit p99, for 10 s at the peak | 1.2x | 0.6, 1.5, 1.1 (48 to 75 ms). The p50 is 1.5 to 1.8x |
| HTTP publish p99 | 1.5x | 0.9, 1.7, 1.6 (88 to 125 ms). The p50 is 1.8 to 2.1x |
| Mount hit p99, for 6 s at 8,000 operations/s | 1.2x | 1.6, 40, 4.3. The p50 is 1.9 to 2.7x |
| Mount publish p99 | 1.5x | 1.8, 18, 2.7. The p50 is 2.2 to 3.5x |
| HTTP throughput, for 4 s in a closed loop | 60% | 50%, 56%, 50% (22,900 to 30,300/s) |

These figures are from a striped pool of version 1.2. Its *metadata machines* held only the metadata, in member 0, and its *data machines* the file data.
In each failure below, a server was cut off, lost its files, and started again 8 s later. A fifth of the load went through mounts.

| Failure | Target | A data machine | The first metadata machine |
|---|---|---|---|
| Longest HTTP operation that began within 3 s | 1 s | 1.6, 7.7†, 1.7 | 1.2, 1.9†, 0.9 |
| The same through a mount | 1 s | 1.4, 2.3†, 1.5 | 1.0, 1.3†, 2.0† |
| HTTP publish p99 of the median second of the catch-up, to that without a fault | 1.5x | 0.8, 66†, 43† | 0.9, 0.8, 0.8 |
| The same for hits | 1.5x | 0.7, 105†, 68† | 0.8, 0.8, 0.8 |
| Seconds until two copies of the machine's 6.3 or 2.9 GB exist | | 30, 43, 33 | 13, 15, 18 |
| That, to one plain TCP copy of as many bytes | 3x | 0.8 to 1.1 | 1.1 to 1.5 |

† The hosts had a backlog, of up to 13 s. The servers decide after 0.4 to 0.5 s and hosts continue 0.1 s later, but the operations that have queued up need spare capacity.
These machines had little, and the hypervisor at times took 60% of a server's CPU time. In the two slow catch-ups, a further server was silent for over 400 ms, and lost its roles too.
Every operation waits for the slowest machine, so size the servers for twice the peak.

Ten minutes without a fault had no failover, which is the target. That single run had 8 servers at 12,000 operations/s, the same load for each data machine.

An earlier campaign destroyed and replaced every server, and paused, cut off and powered off others, while the [fault test's clients](../../docs/guarantees.md#separate-machines) recorded their calls.
No fault caused an error or a wrong answer, in 21 million operations and 770,000 recorded calls, and `fsck` passed.
The journal has [that campaign](replication-on-machines.md) and [every run since](../servers/replication-placement.md).
