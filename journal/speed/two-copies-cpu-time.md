# The CPU time of two copies on a partitioned pool

## Method

Four partitions, two hosts with four HTTP clients each, and the main job's mix of small objects on a tree that evicts. All processes shared four CPUs of a machine with **a load average of 25 to 130**.
Times are user + kernel µs for each operation, from alternating runs.

| | Operations/s | Hosts | All servers | Servers' wake-ups | TCP segments | Hit p99, ms |
|---|---|---|---|---|---|---|
| One copy | 23,300, 24,400, 23,100 | 78+30, 80+27, 77+30 | 17+14, 15+15, 15+16 | 1.0 | 2.8 | 1.4, 1.2, 1.4 |
| Two copies | 12,800, 12,600, 12,200 | 101+40, 99+45, 105+45 | 59+40, 62+38, 64+41 | 2.7 | 6.7 | 2.1, 2.4, 2.3 |

**The targets are missed.** Two copies have 0.52 to 0.55 of the throughput against 0.8, and 1.6 to 2.0 times the p99 against 1.3. By the servers' CPU time alone the ratio is 0.3.
A host with one copy takes about 4 times the [roofline](../servers/word-cache.md) of 26 µs against 2.5, but that roofline is from another, idle machine.

The roofline of two copies is its exchanges: with queries to the backup, 2.4 times the segments of one copy. So even without any user time, 0.8 needs a [busy primary](../servers/busy-primary.md), which the p99 pays for.

## Changes

| Change | Gain by itself |
|---|---|
| The thread that appends a small record sends it, instead of waking the log's thread | Servers' wake-ups 3.49, 3.44, 3.47 → 2.86, 2.87, 2.84, and kernel time 39, 39, 45 → 36, 37, 35 |
| Page sums with AVX-512 | For a page in the L2 cache 417 to 461 → 223 to 241 ns, in the L3 cache 607 to 696 → 444 to 509, and in memory 1,050 → 910. Page sums had 14 to 18% of the servers' samples |
| A host receives the answer to a query before it polls, and keeps those sockets in a vector | One system call and one allocation less for most reads. They had under 1% of its samples, and the gain was not timed |

The servers' user time fell from 69, 83, 76 to 59, 62, 64 across the last two changes, but those builds also differ by the publication in one round trip.

The first vector version crashed on ranges that are not aligned to 64 bytes: `const auto*` drops the alignment attribute of `__m512i_u`. The comparison with the scalar sum found that.

## Tried, and not kept

| Attempt | Result |
|---|---|
| Prefetching the first KiB of a page, or all of it | At most 9% for a page in memory, and 15% in the L3 cache. The hardware already follows the stream |
| Unrolling the scalar loop | No gain |
| Not verifying a page before the backup changes it | Not built. Damage on a backup would stay unknown for up to an hour, in which the primary has the only intact copy |
| Not compressing the groups that wait only for a permit | Not built. LZ4 has 3% of a host's samples and 17% of its server's with 128 clients, but a saturated CPU also looks like a congested link |

## Profile

It was taken before these changes. Apart from the page sums, no function of poolfs exceeds 3%.

| Servers | | Hosts | |
|--:|---|--:|---|
| 41% | The kernel, a third of it wake-ups and context switches | 11% | Wake-ups and context switches |
| 14% | Page sums | 5% | The caches of words and records |
| 9% | The lists of pages and regions: building, sorting and `Change` | 4% | Dividing a batch among partitions |
| 4% | Copies | 4% | `malloc` and `free` |
| 4% | `malloc` and `free` | 3% each | Copies; mutexes |

## Large writes

`dd` through a mount reaches 1,180 MB/s with one copy and 300 to 360 with two, before and after. The striped pool had 470 to 500 in the same run, probably because it divided each MiB among several servers.
A MiB passes these steps in turn: the primary's buffer, its file, its sums, the log's buffer, the socket, the backup's buffer, its file and its sums.
Copies in user space have 16% of all samples, sums 11% and socket copies 13%. With the vector sums, the servers' user time for 768 MiB was 0.95 to 1.05 s instead of 1.04 to 1.12.
A gain needs those steps to overlap, by forwarding a write while it arrives, or by several writes in flight.

## One host with 128 clients

On one server, it had 17,300 and 18,500 operations/s against 17,500 and 22,900 for 19255a7, so that [regression](../servers/bounded-connections.md) remains there, with half the segments.
On four partitions it had 22,400 and 21,400, since each partition has eight permits.
