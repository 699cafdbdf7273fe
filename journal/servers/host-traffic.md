# The traffic of joins and of idle hosts

**Problem.** Every host read 48 bytes for each host record every second, and every joining host competed for the first free record. With 1,000 hosts the idle traffic was all that member 0 could send,
and the join [never finished](../speed/time-of-the-main-job.md).

## Results

Gateways that start at once, on one server with `--max-hosts 1024` and a pool of 2 GiB. All processes shared 4 cores of a machine at a load average of 40 to 120, so only counts and CPU times mean much. Each row is one run.

| Hosts | Join: batches of each | kB that each receives | Server's CPU, s | Elapsed, s | Idle: batches/s of each | kB/s that each receives |
|---|--:|--:|--:|--:|--:|--:|
| 8, before | 60 | 449 | 0.01 | 0.04 | 22.9 | 57.4 |
| 8 | 56 | 318 | 0.01 | 0.04 | 10.0 | 26.3 |
| 256, before | 248 | 2,044 | 0.80 | 3.0 | 23.0 | 57.7 |
| 256 | 57 | 278 | 0.24 | 1.0 | 9.2 | 2.9 |
| 1,000 | 69 | 290 | 1.26 | 4.95 | 9.0 | 0.6 |

On three replicated servers, 256 hosts took 73 batches each. 1,000 took 172 batches and 56 s: an idle host of that pool needs 3 ms of CPU time a second, half of it to poll the replicas,
so the hosts that had joined used up the cores. That needs a run on a quiet machine.

In a partitioned pool with 128 records, an idle host sends 18 and 33 batches/s among 8 hosts on 4 and 16 partitions, and 15 and 19 among 64. About 10 requests/s for each partition are shared by all hosts,
of which 4 [keep its clock word current](../core/host-record-copies.md). A join takes about 50 batches, and 12 for each partition.

## What an idle host sends

| Source | Before | Now |
|---|---|---|
| Heartbeat and clock | 16 batches/s | 4. One batch compares the record, stores the heartbeat, loads the clock word and raises it |
| Monitor | 2, with the whole table | 1. All hosts together load the table 4.5 times a second |
| Orphan sweep | 1, with 8 kB | The same up to 48 hosts, and 48 in the whole pool beyond that, unless it finds orphans |
| Sample of the space | 200 kB every 20 s with 2,048 workers, and proportionally more above | Proportionally rarer above 2,048 workers or 8 partitions, and not at the start |
| Retention request, a listener's tokens, the poll of members | 1 or 2 each | Unchanged, and independent of the host count |
| Evictor | Nothing while idle, and otherwise the table every 10 s | It takes the host count from the census |
| A host with borrowed workers | The table each second | Only the lenders' records |

The search for a further worker still loads the whole table.

**The monitor stays a request of its own.** In the heartbeat's batch it would save one request a second, but the following records can be in another partition, whose outage must not stop the heartbeat.

## Who watches whom

| Option | Result |
|---|---|
| The following records, up to the third running host | Every record has three watchers. But three clocks are no majority, and a killed process on the watcher's own machine is rarely among them |
| A rotating window | Votes are up to 32 s old, so the hosts would slow the pool time at different rates |
| One host for each second, elected by a CAS | It needs a fixed word, and without the election an overload makes all hosts scan |
| **The first, and at random a census of all records** | Chosen. A host takes one with a probability of half its share of the table. The shares add up to 3, so nobody needs the host count |

A census publishes the host count and the excess of the pool time, which the others apply. It publishes no step: a stale one would let a host that is further ahead step again. It asks all hosts to count the votes instead.

A host first counted as running for a quarter of the lease. With runners that live for 3 s, most of those were dead, and expiry came up to 16 s late. The limit is now 5 s.

**Cost.** With more than three remote hosts on several machines, a killed process is no longer recovered within a second by another host on its machine, but only by that host's next census. A restart of the mount recovers it at once, as before.

## The join

- It loads the host table once, not three times, and a free record needs only its own owner words.
- The first attempt takes the first free record, so a small pool keeps the indices 0, 1, 2. After a loss it takes a random one from the same copy of the table. A partitioned pool starts at random.
- The remaining 32 bytes for each record find the dead processes of the same machine. Most of the 290 kB are the first sample of the space.

**A wrong guess:** that this would suffice. Some of 1,000 hosts then exited with ECONNRESET, since each of the server's two threads kept only 256 unfinished handshakes. The limit is now 2,048 for the server.

**Tests.** `HostFarmTest`, and `ServerTest.HandshakesOfManyHostsMayOverlap`.
