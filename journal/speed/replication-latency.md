# The latency of the second copy

## Problem

A primary cannot know that it is still the primary, so even a read must involve the backup. If the primary holds each reply until the
backup answers, and servers are as far from each other as from hosts, every round trip doubles. The targets were 1.2x for the p99
of a hit, and 1.5x for a publish.

## Options

| Option | Read, write (round trips) | Verdict |
|---|---|---|
| The primary holds every reply | 2, 2 | Built. It remains for welcomes, revocations and hosts that cannot reach the backup |
| A read lease | 1, 2 | Trusts clock rates |
| The backup sends the reply | 1.5, 1.5 | Misses the target for hits, and the bytes that are read cross the log |
| **The host asks the backup in parallel** | 1, 1.5 | Built and chosen |

The first form of the last option had the host wait until the backup had applied the reply's batch count. Under load some write
is always in flight, so every read would have waited. The primary therefore tracks the latest logged write of each 256-byte block ([now exactly](../servers/replication-placement.md#reads-waited-for-the-log)).
A read of acknowledged blocks needs only the backup's word that the log was open at some time after the call began. If the backup
takes over in between, the read is ordered at that instant. In a trace with two hosts, 141 of 3,761 reads touched an unacknowledged block.

Any other batch puts the host's connection ID into the log, and the backup tells the host directly. If no answer comes, the host
sends the primary an empty batch, whose held result covers the earlier one. So no outcome is ever unknown because of the backup.

## Measurements

`bench/replication_cost.py POOLFS HELD --round-trip-ms 20 --seconds 20 [--http]`, where HELD has
[replication-held-replies.patch](../servers/replication-held-replies.patch) on 20c0918. Three members, small objects, three alternating runs.
The 32-core machine had a load average of about 80. Times are in ms.

| | Hit p50 | Hit p99 | Publish p50 | Publish p99 |
|---|---|---|---|---|
| HTTP, one copy | 24, 25, 24 | 68, 69, 67 | 47, 47, 47 | 206, 180, 201 |
| HTTP, held replies | 50, 48, 47 | 108, 134, 133 | 93, 91, 90 | 470, 403, 407 |
| HTTP, the host asks | 27, 33, 27 | 79, 77, 68 | 69, 68, 68 | 277, 277, 281 |
| Mount, one copy | 69, 68, 69 | 116, 100, 102 | 159, 159, 162 | 289, 310, 315 |
| Mount, held replies | 136, 136, 134 | 241, 191, 227 | 327, 319, 315 | 982, 638, 587 |
| Mount, the host asks | 102, 89, 90 | 315, 124, 157 | 235, 203, 203 | 503, 382, 386 |

The guess was that a hit only reads. Through a mount, two of its three or four batches write: the hazard slot of the open file, and the
touch. So it misses 1.2x, while HTTP meets it. Sending the hazard write to both servers, as CURP does, would save half a round trip,
but the backup would have to replay and expire such writes. That was not built.

At 4 ms, scheduling delays dominated on this machine: the same ratio of medians varied from 1.2 to 2.7 between runs.

## The failover

With 8 members and a 4 ms delay, pausing the primary of member 0 gave a longest call of 1,007 and 1,030 ms, although the servers
decide within about 430 ms. Hosts then verified the witnesses one member after another, in up to 42 round trips. With all members
in parallel that takes 3, and the longest calls were 783, 866 and 982 ms.

## Without replicas

Callgrind counted 10,460 instructions for each batch in the server's event loop before, and 10,620 after, in two runs of 29,000 batches each.
