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

## What top and the alerts count

The manual had these details at 3dff1cef, and now has a summary.

### `poolfs top`

```sh
poolfs top /dev/shm/pool               # --once prints one report; --json prints all rows
```

`top` shows the requests, bytes and errors per second, and the 99th percentile of the latency, over the last 5 s. It needs only the pool, and does not join it.
Each mount and gateway stores a summary of 128 bytes once a second, in the request that carries its heartbeat. `top` also warns of slow servers, lost redundancy and a nearly full pool or partition.
A replica is [slow](../../docs/operations/replication.md#slow-servers) if its partner says so. A server without a replica is slow if its `P99` is above 100 ms, and `status` prints that warning too.

| table | a request is | bytes are | an error is |
|---|---|---|---|
| `MEMBER`, for a remote pool | a round trip of a host to that member, including those of its background work | an estimate for both directions | a broken or timed-out request |
| `HOST` | a FUSE, HTTP or gRPC request, or a call of `poolfs run` | the content that was read and written. `copy_file_range` does both | EIO, ENOSPC, EFBIG or ENFILE; HTTP status 413, 500, 503 or 507; `UNAVAILABLE` or `RESOURCE_EXHAUSTED` |
| `TREE` | a transaction in that cache tree. One request of a client can take several | the written content, and the whole sizes of the hits | one of those four errors, also for an upload that is refused for its size before any transaction |

- A report takes about 2 s, since it uses only summaries that were computed after its start. A host that sends none within 5 s is listed below the tables, and counts in no row.
  That is normal for a command such as `export`, and for a program that links the library.
- `P99` is rounded up by at most a quarter. For a member or a tree, it is that of the median host, weighted by requests. So one slow host does not make every server look slow.
- A summary has 11 entries, of which the trees get at least 5 and the members at least 6. If a host uses more, it lists those with the most errors and the longest total latency.
  Its other trees appear as `(others)`, and its other members get equal shares of their sum.
- A request counts when it ends. An HTTP download ends, for this purpose, before its body is sent.

### Cache trees

Every host adds its counts to the pool, every few seconds. So [`poolfs status`](../../docs/operations/maintenance.md#status) and the
[metrics](../../docs/operations/maintenance.md#metrics) of any one mount show the totals of all hosts, since the tree was created.
The metrics are up to 5 s older. `status --watch` adds the rates of the last 10 s.

| `status --json`, in `cache_trees` | `poolfs_mount_cache_` | meaning |
|---|---|---|
| `index`, `path` | labels `tree`, `path` | The tree's number, and the last 48 bytes of its path at the latest `cache create`. |
| `size`, `file_count`, `max_size` | `size_bytes`, `files`, `max_size_bytes` | Its usage and its [budget](../../docs/guide/eviction.md). |
| `hits`, `hit_bytes` | `hits_total`, `hit_bytes_total` | Files that were opened only for reading, without `O_NOATIME`, or found by `GET` or `HEAD`. Their whole sizes, except for `HEAD`. |
| `misses` | `misses_total` | Lookups that found no name, other than the one before that name is created. A tool that probes a name twice has two misses. |
| `stores`, `stored_bytes` | `stores_total`, `stored_bytes_total` | Entries that a rename or a `PUT` published. |
| `evictions`, `evicted_bytes` | `evictions_total`, `evicted_bytes_total` | Entries that the hosts evicted. Removals by `prune` are not included. |
| `eviction_age_seconds` | `eviction_age_seconds_total` | The sum of their times since the last use. Divided by the evictions, it is how long the cache keeps an unused entry. |

Since all mounts export the same totals, combine them with `max`, not `sum`:

```
max by (tree, path) (rate(poolfs_mount_cache_hits_total[5m]))
```

### Dashboard and alerts

These files are in `packaging/monitoring`, and are installed in `share/poolfs/monitoring`. Both expect one Prometheus job for each pool.

| file | use |
|---|---|
| `dashboard.json` | Import it into Grafana. It shows the above, the pool's usage, errors, latency, connections, redundancy, round-trip times, host records and versions. |
| `alerts.yml` | Add it to Prometheus's `rule_files`. |

| alert | fires if |
|---|---|
| `PoolfsServerUnreachable` | a host has had no connection to a memory server for a minute |
| `PoolfsRedundancyLost` | a [replicated](../../docs/operations/replication.md) member has had one copy, or a replica without the arbiter, for 2 minutes. Scrape both replicas, since one that is not scraped counts as lost |
| `PoolfsReplicaSlow` | a replica has been [slow or excluded](../../docs/operations/replication.md#slow-servers) for 2 minutes |
| `PoolfsServerSlow` | the median host's round-trip time to a server has been above 20 ms for 2 minutes |
| `PoolfsFewHostRecords` | less than 10% of the host records have been free for 5 minutes. [Fence](../../docs/operations/maintenance.md#failed-hosts) the hosts that are gone |
| `PoolfsNearlyFull` | a resource of the pool, or of one partition, has been over 95% used for 5 minutes |
| `PoolfsMountErrors`, `PoolfsHttpErrors` | a call fails with EIO, ENOSPC, EFBIG or ENFILE, or a request with 413, 500, 503 or 507 |
| `PoolfsGrpcErrors` | a gRPC call fails with `RESOURCE_EXHAUSTED` or `UNAVAILABLE` |
| `PoolfsHostExpired` | a host has stopped sending heartbeats. If it maps the pool and is gone, it needs [`fence --powered-off`](../../docs/operations/maintenance.md#failed-hosts) |
| `PoolfsLowHitRate` | a busy tree's hit rate has been below 20% for an hour |
| `PoolfsCacheTooSmall` | a tree's eviction age has been below an hour for 30 minutes |
| `PoolfsMixedVersions` | several versions have been running for an hour |

## The fields of status

The manual had these details at 3dff1cef, and now has a summary.

```sh
poolfs status /dev/shm/pool            # --watch repeats it; --json prints one object per line
```

[`poolfs top`](../../docs/operations/monitoring.md#poolfs-top) shows the traffic. `status` does not join the pool, and reads little of it. Hosts are numbered by the record that they
claimed, so `HOST` 2 need not be a cluster's `host2`.

| field | meaning |
|---|---|
| used | Includes what hosts have reserved and what orphans hold. The table's figure is sampled. |
| buckets per miss | 2 is the minimum. It rises once the table is over 80% full. |
| orphans | Removed files and directories that are still open or await reclamation. |
| `HEARTBEAT` | Its age. This depends on this machine's clock; expiry does not. |
| `warning: clock skew` | That host's clock is over 0.5 s from the [pool time](../../docs/operations/time.md). In JSON: `is_clock_skewed` and `clock_skew_seconds`, which is negative for a clock that is behind. |
| `RESERVED`, `OPEN` | The space that the host holds for future writes, and its open files. |
| `TREE` | The [usage and counts](../../docs/operations/monitoring.md) of each cache tree. |
| `DESCRIPTION` | The FUSE transport, the mount point, the version, and the counts of any outages and of EIO, ENOSPC, EFBIG and ENFILE. A machine that recovers a dead host briefly has that record too. A host that is still joining has no name, and process ID 0. |
