# What the second copy cost, and where replicas are placed

## Problem

[On separate machines](../speed/replication-on-machines.md), two copies had 10 to 13 times the hit p99 and 39% of the throughput of one, and 8 servers carried only 12,000 of 20,000 operations/s.
The guess was one cause, the single link of each log. There were three, and which one binds depends on the machines of the day.

All runs use the load of [the docs](../speed/replication-on-machines.md#on-separate-machines) over HTTP, and last 3 to 10 s. Times are p50 / p99 in ms. Only figures of one cluster can be compared.

| Cluster | Servers, hosts | Pool | One link, MB/s |
|---|---|---|---|
| A | 8 x 4 cores, 24 | 6 GiB | 250 to 400, on like machines. Four connections on it: 180 to 520. Four links: 330 to 540 |
| B | 8 x 8 cores, 24 | 16 GiB | 120 to 230 |
| C | 8 x 8 cores, 48 | 16 GiB | 50 to 240 |
| D | 12 x 4 cores, 24 | 32 GiB | 100 to 320 |
| E | 8 x 4 cores, 24 | 16 GiB | Not measured |

## Reads waited for the log

A read of acknowledged bytes needs no log record. But each read of a stripe also loaded the member's high-water mark, and each write raises that mark. So under load **every** read
of file data counted as unacknowledged, and waited behind the log's bulk data. Reading the code found this; the earlier trace had only two hosts.

The reader needs only the mark's run ID, which a raise cannot change. It now reads those 8 bytes, and the primary compares exact byte ranges, with the old table of blocks as a filter.
A bit mask for each block was rejected on paper: the block of the mark is never without an unacknowledged write, so its mask would never clear.

| A, at the peak | Hit | Publish |
|---|---|---|
| One copy | 6.0 / 79, 8.8 / 44, 7.7 / 34 | 7.6 / 106, 13 / 75, 11 / 60 |
| Before | 18 / 570, 336 / 1,015, 20 / 143 | 27 / 612, 382 / 1,141, 31 / 201 |
| Exact ranges | 11 / 72, 14 / 123, 61 / 906 | 19 / 124, 25 / 201, 126 / 1,040 |

In the third runs the small pools had just become full. Eviction's margin was half a second of writes there, so later clusters have larger pools.

## Placement

| Option, with exact ranges | A: closed loop; miss p50 at the peak | B, full pool: closed loop | B, empty pool: closed loop |
|---|---|---|---|
| One copy | 36,200; 6.0, 4.9, 3.1 | 49,900 | |
| A ring with one member on each machine | 24,100; 10.7, 52, 6.2 | 30,000 | |
| Three members on each of 7 machines, with different partners | 21,600; 10.4, 17 | | |
| Two machines for member 0 alone, and a ring of 6 | 28,800; 7.1, 8.1, 4.5 | 22,300 | 14,100, 20,100, 27,900 |
| The same, with CUBIC in place of BBR | | | 13,900, 25,400, 29,000 |
| The same, with two members on each of the 6 | | | 23,800, 21,500, 28,200 |
| **The same, with five** | | | 26,000, 28,000, 32,000 |

On A's fast links, the limit was the packet rate of the two machines of member 0, which also carried file data. Spreading gained nothing there, and I dropped it.
On B the metadata pair alone then lost to the ring: a miss took 4.7 ms in the closed loop instead of 14.7, but six links had to carry what seven had. Only the combination helps in both cases.
A batch waits for its slowest member, and with five partners a slow link has a fifth of a machine's log.

The costs are one machine less for file data, ten ports, and three threads on each host for each member. A pool that gains its second copy keeps its members, so member K stays on machine K.

Many members needed further changes. Their gains were not measured separately:

| With five members on a lost machine | Change |
|---|---|
| Each connection of a host would verify the high-water marks of all members by itself, fail at one that it had not reconnected to, and start again | It first reconnects to every member whose run has changed, and one thread's attempt covers its retries |
| A refused mark caused a handshake with every member | Deleted: the verification finds the restarted one |
| Hosts polled each degraded member every 50 ms, which would be 19,000 polls/s from 48 hosts | 250 ms. The test that had needed 50 ms now waits for the hosts' log |
| Ten catch-ups had a window of 1 MiB each. On C, eight had ended after 21 s, while the hosts completed as little as 1,000 operations/s | They share the window. On D a catch-up did not raise the p99, except under a backlog |
| The metadata machines have no other peer, and would never learn an arbiter with a new name | They follow the addresses of member 1 |

## All changes together

On E the old code also carried the peak, so much of the distance from the first campaign's figures is due to the machines. The pools began empty.

| E | Closed loop | Hit at the peak | Publish at the peak | Miss p50 |
|---|---|---|---|---|
| One copy | 52,300, 52,300, 50,600 | 6.0 / 27, 6.0 / 42, 5.2 / 40 | 7.5 / 44, 7.9 / 69, 7.1 / 59 | 3.6, 3.5, 3.2 |
| Before (44d534b) | 24,900, 26,600, 25,700 | 11 / 38, 14 / 193, 13 / 81 | 15 / 86, 20 / 260, 20 / 132 | 7.3, 8.9, 8.7 |
| After | 27,100, 28,600, 27,500 | 11 / 80, 12 / 100, 8.5 / 37 | 18 / 108, 18 / 127, 14 / 63 | 4.7, 6.9, 4.4 |

## What did not help, or was not built

- [LZ4 for member 0's log](replication-log-compression.patch) shrank it from 992 to 463 MB, and its packets by 5%. On B the hit p99 was 1,309, 3,255 and 64, against 856, 2,181 and 182. Not kept.
- Several connections for one log: four plain connections on one link carried 0.7 to 1.3 times as much as one. Not built.
- Hosts that send file data to both replicas would take one of a written byte's three crossings off the servers, about a fifth of their traffic. The backup would have to hold such bytes until the log orders them,
  and fetch them when a host fails. Not built. It is the next remedy, since a data machine's total traffic is now the limit.
- A shorter failover timeout. Starved machines already exceed 400 ms: two members failed over without a fault on C, and nine on D.

## The bad runs

On C the hypervisor took up to 6 of a server's 8 cores. Two copies completed the peak from 48 hosts three times, with a hit p99 of 112, 2,349 and 100, against 73, 51 and 78. The closed loop gave
13,200 and 23,000, against 41,700. In a run of 64 s, the hosts completed only about 13,000 operations/s even before its faults, the pool became 97% full, and the backlog reached 49 s.
Whether the starved machine or eviction's delay of writes was the larger cause was not isolated. [The docs](../speed/replication-on-machines.md#on-separate-machines) have all runs of D.
