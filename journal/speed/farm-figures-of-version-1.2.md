# Version 1.2 on separate machines

These figures compare version 1.2 with nginx on the same 8 servers, whose keys are hashed over them. **That version striped the file data, and kept all metadata on member 0.**
Today's pools are [partitioned](../../docs/operations/partitions.md), so the round trips and the bottleneck that this page describes do not apply to them.
[Performance](../../docs/reference/performance.md) has the figures of one machine. Each cell is the median of three runs, with their range. Latencies are in ms, over all operations of all hosts,
and count from an operation's scheduled start. No run had an error or a wrong answer on a healthy host.

## What latency do 48 hosts get at the peak?

The hosts offer 20,000 operations/s, with a median size of 37 kB and a mean of 104 kB.

| | Hit p50 | Hit p99 | Publish p50 | Publish p99 |
|---|---|---|---|---|
| nginx | 2.9 (2.9–3.3) | 22 (21–45) | 3.0 (2.9–3.5) | 23 (21–33) |
| **poolfs over HTTP** | 6.2 (5.8–7.5) | 21 (20–31) | 8.0 (7.4–9.6) | 32 (29–38) |
| poolfs mount | 15 (13–18) | 157 (57–1,225) | 27 (24–32) | 256 (118–1,376) |
| The mount, while two hosts are killed and two pause for 15 s | 14 (13–17) | 159 (118–1,141) | 25 (23–30) | 277 (222–1,258) |

A hit or a publish takes two dependent round trips, to member 0 and to a data member, where nginx takes one.

The mount's p99 belongs to the hosts with the longest round trips. The kernel holds a directory's lock for a round trip in each create, rename and uncached lookup, and this load uses only four directories.
In the worst run, one host fell behind, while the median host had a hit p99 of 61 ms. Use [HTTP](../../docs/guide/build-tools.md) where the build tool allows it.

## How much can it serve?

| Closed loop, operations/s | Real sizes, 32 clients per host | 3 kB, 96 clients per host |
|---|---|---|
| nginx | 34,400 (32,700–40,200) | 138,000 (131,000–144,000) |
| **poolfs over HTTP** | 39,900 (36,300–42,600) | 154,000 (140,000–171,000) |
| poolfs mount | 35,700 (33,800–37,500) | 36,300 (30,000–48,200) |

With real sizes the servers' links are the limit, and poolfs passes nginx by the hosts' content caches.

Offered 82,000 operations/s over HTTP for 3 s, the pool served about 40,000 to 49,000/s until its backlog began to end. Latencies were normal in the first second after that backlog.

## Does it hold on 256 hosts?

The same peak, from 256 hosts with 8 clients each. Every operation completed.

| | Hit p50 | Hit p99 | Publish p50 | Publish p99 |
|---|---|---|---|---|
| nginx | 3.4 (3.2–3.5) | 46 (28–78) | 3.8 (3.4–3.9) | 39 (30–83) |
| poolfs over HTTP | 16 (15–16) | 52 (51–52) | 27 (26–28) | 127 (118–130) |
| poolfs mount | 43 (43–45) | 170 (157–174) | 74 (73–77) | 285 (277–289) |

Member 0 is the limit. A host with 78 operations/s has little to coalesce, so member 0 gets 26,000 requests/s instead of about 18,000. That is all that its machine's network passes,
and the median miss grows from 3.8 to 12.5 ms.

## What does a second copy cost?

Half of the throughput, so **8 such servers carry the peak with little to spare.** With 4 cores each and 24 hosts, a closed loop over HTTP completed 27,500 (27,100–28,600) operations/s,
against 52,300 (50,600–52,300) with one copy. Another set of 8, one of which got little CPU time, fell to 13,000.
[Replication](replication-on-machines.md#on-separate-machines) has the latencies and the failovers, on 12 servers.

## How was this measured?

- Hosts have 2 cores and servers 8. All are virtual machines with Linux 7.3, whose speed varies by a factor of 2. Their network is a tunnel in user space, with a round trip of about 2 ms.
  Member 0 ran on a machine of ordinary speed, and not on the slowest.
- The pool has 24 GiB and default options. Mounts use `/dev/fuse`, the kernel's default. `poolfs cache create --max-size 100%` kept it 82 to 90% full by eviction, and the four directories are pinned.
- nginx stores into tmpfs with WebDAV's `PUT`. It neither records uses nor evicts.
- The load is [`poolfs bench` on several machines](../../docs/reference/performance.md#http-and-several-machines), with `--external-eviction` and `--sizes medium` or `small`. Runs last 30 s, and nginx and poolfs alternate.
  The runs with 48 hosts are of 419d20c, and those with 256 of 2de0224. They precede [urgent batches](../servers/urgent-batches.md), which in one interleaved run
  lowered the mount's p99 at the peak by a third, and cost its median hit and its closed loop with 3 kB 13% each.

[The results file](farm-figures-of-version-1.2.txt) has every run, and [Following the bottleneck](farm-bottlenecks.md) each mechanism's gain.
