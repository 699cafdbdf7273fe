# Traffic summaries for `poolfs top`

**Problem.** When a farm was slow, nothing showed which server, host or tree was the cause. Hosts exchange no messages, and an operator's machine cannot reach their metrics ports.
So the figures must travel through the pool, without a further request and without a new region.

## Where a summary is stored

| Option | Room | Verdict |
|---|--:|---|
| The reserved bytes of the host area | 32 B | Two entries. Rotating pages through them needs a reader that misses no tick |
| The last hazard slots | any | A pool may have a single slot, and a reclaimer reads them as inode numbers |
| A record in the table | 192 B | A transaction each second, which fails on a full pool, just when it is needed |
| Counters of the servers | any | Exact for servers, but a protocol change, and a mapped pool has no server |
| 128 bytes of the description | 128 B | Built first. With 192 bytes left, the hint about io_uring (up to 165) displaced the mount point and the version |
| 48 bytes of the host name, which Linux limits to 64, and 80 of the description (chosen) | 128 B | Only `status` reads the description. That of a record that 1.2 has left now shows as empty |

An entry has four 16-bit floats and a key, so 11 trees and members fit. A pool can have 64 partitions. A host therefore lists those with the most errors and the longest total latency,
which finds both a slow and a busy one, and adds one entry for the rest. Sums stay exact. A rotating sample was rejected, since it has gaps when the hosts are few.

## Which summaries are current

A checksum that is seeded with the incarnation excludes torn copies and earlier owners. For the age, I first planned a timestamp. But the pool time stands still during an outage, and wall clocks differ.
One observed change is not enough either: a host can be paused between computing a summary and storing it. A host computes the next only after that store, so after *two* changes the summary is younger than the reader's start.
That needs no clock, and makes a report take 2 s.

## What is measured

- The p99 of a member is that of the median host, weighted by requests. With the maximum, one starved host among 1,000 makes every server look slow.
- A batch that was started beside others records only the wait that remains when it is collected. Its whole duration would include the slow server that was collected before it.
- The bytes of a tree were first the sizes of its hits and stores. The runbook's test then showed 0 B/s for a tree that took 49 MiB/s, since plain writes are no stores. They now count where data is written.

## Cost

All on 32 cores at a load of 170 to 195. The earlier version was about ten minutes of other commits older.

| | Before | After |
|---|--:|--:|
| Batches a second of an idle gateway, among 20 | 10.0 | 10.1 |
| Bytes a second that it sends | 575 | 711 |
| The same among 1,000 gateways | | 9.0 and 690 |
| Daemon CPU time for a `stat` in a tree, mapped, in three alternating runs, µs | 15.0, 18.3, 14.3 | 15.2, 18.3, 17.2 |
| One measurement by itself: two clock readings and two atomic additions | | 93 to 106 ns |
| One report for 1,000 gateways | | 2.0 s, with 0.02 s of CPU time |

A request is measured once, and each of its transactions and round trips once. A program that only links the library measures its round trips, and publishes nothing.
