# Following the bottleneck on 48 machines

At 72d6f97, a striped pool lost to nginx on the same eight servers: half its throughput with small objects, and a p99 of seconds through
the mount. This is the order in which the limits showed, and what each remedy gave. [Version 1.2 on separate machines](farm-figures-of-version-1.2.md) has the method and the
resulting figures. Related decisions: [one-round-trip insertion](../partitions/insertion-in-one-round-trip.md), [skipped commits](../core/skipped-commit.md), and later
[urgent batches](../servers/urgent-batches.md) and [batch counts](batch-counts.md).

## How to read the numbers

Runs here last 3 to 10 s. "Small" is a closed loop of 32 clients per host with 3 kB objects, and "peak" is 20,000 operations/s with a median of
37 kB. Latencies are p50 / p99 in ms over all operations. [farm-variants.patch](farm-variants.patch) applies to a8c3bfc, and selects most variants by an environment variable.

The network drifts: the median of a miss, which is one round trip to member 0, moved between 4 and 12 ms within minutes with nothing changed. So each row
gives its control from the same minutes, and counts (retries, bytes) are more reliable than times.

## The path

| step | HTTP, small | mount, small | HTTP peak: publish; hit | mount peak: publish; hit |
|---|---|---|---|---|
| 72d6f97 | 60,000/s | 34,000/s | its set-up did not finish | 110 / 1,476; 48 / 1,359 |
| No data on member 0, data sent once, several shards per host, skipped commits, reads validated by stripe versions | 115,000/s | 25,000/s | 11 / 47; 8.8 / 30 | 66 / 1,032; 26 / 906 |
| Compressed frames | 127,000 to 137,000/s | not run | 9.0 / 47; 7.0 / 29 | not run |
| One round trip under the directory lock; now 90% full, with eviction | 139,000/s | 46,000/s | 8.3 / 35; 6.4 / 21 | 29 / 189; 17 / 83 |
| nginx, in all these minutes | 109,000 to 131,000/s | | 3.3 to 4.8 / 28 to 62; 3.2 to 4.5 / 25 to 75 | |

## Each mechanism, switched off

All rows are over HTTP, and each is one run. "With" gives the range of the controls around it.

| mechanism | measure | without | with |
|---|---|---|---|
| Up to 8 directory shards per host | Retries per operation, small | 0.40 | 0.04 to 0.05 |
| | Throughput, small | 112,000/s | 125,000 to 140,000/s |
| [Skipped commits](../core/skipped-commit.md) | p99 of racing publishes, small | 1,359 | 90 to 130 |
| Reservations refilled in the background | Publish, peak | 11.8 / 60 | 8.1 to 8.7 / 37 to 44 |
| A cursor in the listing page, in place of the slot that eviction has just freed | Retries per operation; publish, peak | 0.050; 9.6 / 54 | 0.02; 8.1 to 8.7 / 37 to 44 |
| The last name's bucket is always scanned, even with a cached slot | Retries per operation, peak | 0.063 | 0.002 to 0.004 |
| Data sent beside the lookup | Publish p50, small, in median misses | 2.5 | 2.1 |
| Reads validated by stripe versions alone | Hit, peak; throughput, small | 8.9 / 44; 117,000/s | 7.0 to 7.5 / 29 to 35; 127,000 to 137,000/s |
| LZ4 for coalesced frames | Bytes to and from member 0 per operation; throughput, small | 1,120 and 1,065; 120,000/s | 380 and 180; 127,000 to 137,000/s |
| No data on member 0 | Its bytes per operation; publish, peak | 9,500; 9.2 / 42 | 2,200; 8.1 to 8.7 / 37 to 44 |
| Best fit among the reserved ranges | Requests to a data member per operation, peak | 0.136 | 0.11 to 0.12 |

The last two show in the counts, but their times are within the noise. Best fit is one call, and stays. Data stays off member 0 because a closed loop with real sizes saturates the data members' links:
there, a miss has a p99 of 16 ms, and nginx's 350 to 470 ms. That loop was not run with data on member 0.

All of these apply only to remote pools, so the mapped pool was measured once for all of them, in [regression-check.md](../testing/regression-check.md).

## Wrong guesses

**More requests in flight.** A miss took two round-trip times, because a batch waits for the host's previous request. Every way to wait less was worse:

| coalescer | requests to member 0 per operation | mount, small | HTTP peak, hit |
|---|---|---|---|
| As it is: the window shrinks to 1 under load | 0.45 | 28,000 to 33,000/s | 7.9 / 26 |
| No delay to gather the callers that a reply has woken | 0.65 | 18,000/s | 11 / 85 |
| A window of at least 2 | 0.8 | 17,000 to 20,000/s | 11 / 49 |
| Two requests paced over each round trip | 1.0 | 16,000 to 19,000/s | 10 / 30 |
| Four paced requests | 1.2 | 15,000/s | 12 / 51 |
| A window of at least 4, and no gathering | 1.7 | 13,000/s | not run |
| No coalescing | 3.4 | 9,000/s | not run |

Gather delays of an eighth and of half a round trip, and a Reno-like window, were within the noise. The product of the second and third columns stays between 12,000 and
31,000: member 0's machine passes about that many exchanges each second, and queues long before.

**The server's threads.** They were evenly loaded, at about 8% each. The limit is the virtual network of member 0's machine. nginx shows it too: 15,000 misses/s against a single
machine had a median of 2.0 to 3.0 ms on four machines, and 6.4 ms on the fifth, which had been member 0 in the first runs.

**Only packets count.** Bytes count too. Coalesced frames repeat offsets and tags, and LZ4 shrinks them to a third, and their replies to a sixth.

**A full pool is only slower.** With eviction behind, the pool filled after 80 s and never recovered. Each writer then scanned the whole bitmap, 700 MB/s from member 0 in all,
which starved eviction. A writer now evicts before it scans. After 20 s at twice the peak, the next run at the peak was normal (8.9 / 38; 6.7 / 22).

**A cold start is a warm one.** The first five seconds were slow because all 48 hosts raced to borrow the same workers. Each now starts at its own part of the table.

**Short runs tell the tail.** In 8 s the mount's publish p99 was 189 ms, and in the first run of 30 s it was 1,376. One host, with 2% of the operations and more than twice the others' round trip, had saturated its
directory locks. Likewise, 96 clients per host reached 189,000 operations/s for 4 s, and 140,000 to 171,000 for 30 s.

## Not built

Spreading each machine's replication log over many links, by more members than machines. One link for each member is what keeps two copies below the peak on 8 servers.

Spreading the metadata over the members. Member 0's exchange rate is the remaining limit of the p50s and of the mount's throughput. But a batch relies on the order of its operations
on one server: a commit there is one round trip, and over several members it would be three (write intents, the status word, clean-up). Placing whole directories on members would keep
one round trip, but needs a status word and an allocator on each member, and a rename between them. That is a new format.

Its upper bound is what 6 hosts get from a pool of their own, at the same rate for each host. That gives member 0 an eighth of its load, and flatters the result, since the data members have an eighth too.
These are single runs of 3 to 6 s, beside runs of all 48 hosts that alternated between coalescers.

| | 48 hosts | 6 hosts | nginx, 48 hosts |
|---|---|---|---|
| HTTP peak: publish; hit | 8.9 / 48; 6.4 / 31 | 4.5 / 47; 3.4 / 27 | 3.8 / 46; 3.5 / 40 |
| Mount peak: publish; hit | 19 / 533; 14 / 440 | 11 / 83; 7.7 / 45 | |
| Mount, small, operations/s for each host | 740 | 1,790 | |

So it could halve the medians, and raise the mount's closed loop to at most 86,000 operations/s. HTTP's p99 would stay. The six hosts did not include the slowest, so the mount's p99 does not compare.

The design would give each directory a *home member*, by a hash of its inode number, with its names, its shards and the inodes created in it. Each member needs its own table, record, line and page heaps,
and worker words, so a host holds a reservation on each. A rename across directories, as Bazel's from `tmp/`, and any later change of that inode, become commits on two members in three round trips.
Hazard slots, fencing and the validation of a path would span members, and so would the high-water marks that detect an old copy. With four hot directories it spreads over at most four members.
