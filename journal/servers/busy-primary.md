# Two copies more than doubled the packets

## Problem

A machine of the test farm passes about 26,000 exchanges a second. With 1,000 hosts and 64 servers, a primary gets about 9,000 requests a second.
With [hosts that ask the backup](../speed/replication-latency.md), each read is a second exchange, and each write is a record, its acknowledgement and an answer to the host.
The main job had 7.2 to 7.7 TCP segments for each operation with two copies, and 2.8 with one. So the servers' links would be full at the peak.
Coalescing does not help there: a host sends about ten requests a second to each partition, and rarely two at once.

## Options

| Option | Verdict |
|---|---|
| A read lease of the primary | No packet at all, but an answer would depend on clocks |
| Always confirm through the log (rule 2) | The same saving, but an idle pool would pay the additional round trips too |
| Each host decides from its own round-trip times | A host has too few samples for each partition |
| Switch when a queue builds up | The switch removes the queue, so it would oscillate |
| Name the state in the status | Hosts of 64 partitions poll only every 16 s |
| **The primary decides from its rate, and tells each host in the type of the result** | Chosen |

Both ways to confirm a result existed and are safe, so the decision needs no agreement. A host of level 0 never gets the new type, and keeps asking the backup.
A busy primary sends a small packet of its log only after the previous one is acknowledged. Otherwise each held read would be a packet of its own.

The rate alone was the first guess. But a single client on a fast network reaches 6,000 requests a second, and would only wait longer.
So at least four requests must also arrive in each round trip of the log. On loopback that condition kept the primary from becoming busy, even with 16 hosts.

## Measurements

One member, 16 hosts with 16 HTTP clients each, and 3,000 operations/s of the main job. Only the log passed a proxy, with a round trip of 2 to 3 ms, since the kernel had no netem.
The proxy doubles the log's segments. `--busy-rate` was 0 and 2000 in turn. **The machine had a load average above 70.** CPU times are user + kernel µs for each operation.

| | Segments | Primary | Backup | Backup's wake-ups | Hit p50, ms | Publish p50, ms |
|---|---|---|---|---|---|---|
| Not busy | 10.0, 10.0, 9.9 | 42+28, 38+33, 39+31 | 18+21, 17+23, 18+23 | 1.09, 1.08, 1.03 | 0.9, 1.2, 1.7 | 2.7, 3.1, 3.2 |
| Busy | 4.6, 4.6, 4.4 | 45+23, 46+23, 47+22 | 12+4, 13+3, 12+3 | 0.27, 0.28, 0.25 | 8.7, 8.7, 9.2 | 8.2, 8.4, 8.9 |

Each request waits for one and a half round trips of the log. Here the hosts had no distance from the servers, which exaggerates the ratio: with equal distances, a read takes 2.5 round trips instead of 1,
and a write 2.5 instead of 1.5. That is the price, and the reason for the threshold. 6,000 requests are about 16,000 exchanges, which is 60% of the farm's limit.
**The threshold is computed. No run here had a link that limits packets**, so the gain in throughput is not measured. A network with a much higher limit can raise `--busy-rate`.

## A wrong guess

The first version had a hit p50 of 48 and 95 ms at 4,000 operations/s, with 4 clients for each host. A host's [congestion window](adaptive-coalescing.md) compares round trips with the shortest one that it has seen,
so the wait for the log looks like a queue, and allows one request in flight. Busy results now have a window of their own. The gain of that alone is unknown, because the later runs had a lower rate.
