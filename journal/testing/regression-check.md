# Did replication and the farm's changes slow the other set-ups?

A mapped pool and a pool without replicas were to stay within 3% of 72d6f97, and the p99 of 48 mounts at the peak over `/dev/fuse` was to be
no higher than at bc2c8dd. All versions ran in random order on an idle virtual machine (32 CPUs, Linux 6.18), with the newest `poolfs bench` as
the load and the same four pinned directories. The peak ran for 5 s with `--fill 90` on 4 GiB, and a closed loop for 2 s with 8 clients. Over TCP
the directories were in a cache tree, and HTTP used one listener. Each figure is the median of the rounds' ratios.

## Against 72d6f97

75d226d has the deletions of the reader's binding, the path prefetch and the server's per-CPU loops, and no replication. 93d3de6 has
replication, budgets and the farm's changes. Three rounds, and six for the first row:

| | 75d226d | 93d3de6 |
|---|---|---|
| Mapped, publish p99 at the peak, `/dev/fuse` | | 0.96 |
| The same over io_uring | | 1.01 |
| Mapped, closed loop, io_uring | 1.01 | 1.01 |
| The same over `/dev/fuse` (rounds from 0.72 to 1.17) | 0.97 | 1.01 |
| Library publishes, 1 process | 1.00 | 0.97 |
| Library publishes, 32 processes | 0.95 | 1.02 |
| One server, closed loop, HTTP | 1.01 | 1.10 |
| One server, `/dev/fuse` | 1.02 | 0.96 |
| One server, io_uring | 0.77 | 0.74 |

At 93d3de6 a mount's median publish over loopback took a quarter longer than at 75d226d. c938f63 then turned off the inspections of callers on
fast links. At 60891bc that difference was 2 to 5%, and the throughput against 75d226d was 0.99 over io_uring and 0.96 over `/dev/fuse`. So
io_uring on loopback lost a quarter by the time of the deletions, and `/dev/fuse` misses the 3% by a point.

### Which deletion cost the quarter

72d6f97 was built with a switch for each deleted mechanism. `bench/compare_versions.py tcp --cache-tree --rounds 3 --seconds 2`:

| Throughput against 72d6f97 | io_uring | `/dev/fuse` |
|---|---|---|
| 72d6f97 without the path prefetch | 1.06 | |
| 72d6f97 without the server's per-CPU loops | 0.77 | |
| Without both | 0.78 | 1.06 |
| 44d534b | 0.79 | 1.02 |

The [per-CPU loops](../speed/transport-speed.md) explain all of it. They applied only to a mount on the server's own machine, which can map the pool instead, so they stay deleted.
I had expected the prefetch to matter too, but on loopback its reads of `/proc` cost more than the round trip that it saved. The 4% of `/dev/fuse` did not reproduce.

### After [the remedy](#the-remedy): two deletions still show

`bench/compare_versions.py mapped` and `tcp`, with `--cache-tree --seconds 2`. Each figure of 5005c7a is from two rounds:

| Throughput against 72d6f97 | 5005c7a | 72d6f97 without the deleted mechanism |
|---|---|---|
| Mapped, io_uring | 1.05, 1.06, 1.06 | |
| Mapped, `/dev/fuse` | 0.62, 0.58, 0.63 | 0.63 without the [reader's binding](../speed/mount-speed.md#why-the-binding-was-deleted) |
| One server, io_uring | 0.83, 0.79, 0.80 | 0.77 without the per-CPU loops |
| One server, `/dev/fuse` | 1.03, 0.95, 0.92 | |

The hypervisor withheld up to 1.3 CPUs. On a machine where it withheld none, the second row was 0.69 in four rounds (44d534b: 0.65), and the last 1.00 in seven.
So the first table's 1.01 for a mapped pool over `/dev/fuse` does not reproduce.

## Against bc2c8dd: first missed by 8%

At 93d3de6, the publish p99 was 0.94 to 1.10 times that of bc2c8dd in three pairs, and 1.37 to 1.51 in three pairs while the hypervisor withheld CPUs.
`strace` showed the same FUSE requests for each operation, and one frequent new system call. `HolderSlot::publish_generation`
([pool identity](../core/pool-identity.md)) extends a file lock in each clock tick in which a mount is active, and all mounts of a pool file share that inode's spinlock.

The guess was that this lock explains the difference. Nine rounds with a build that skips the call showed that it explains little, except perhaps the outliers:

| Against bc2c8dd (publish p99 1.9 ms) | 60891bc | Without the lock call |
|---|---|---|
| Publish p99 | 1.08 | 1.06 |
| Hit p99 | 1.09 | 1.06 |
| Publish p99, worst round | 2.58 | 1.17 |

One profile on a loaded machine had about 18% more time in the daemon's own code for each request, spread over many functions.

The lock stays. One mount could extend it for all others in each tick, but that needs a new word in the format, and a restored copy that lacks
that mount's slot could go unnoticed. Hosts of a DAX device or of a memory server never make the call.

### The remedy

The daemon's own code took 51 µs for each operation instead of 33, of about 230 in all. No function stood out: every request wakes the daemon with cold caches, so a
function that only forwards a call had 1.3 µs. Waking CPUs was 40% of the machine's busy time, and the kernel's copy of file data 8%.

But the p99 is the median plus the transfer of a 1.1 MB object, and that copy ran at 1.6 GB/s, where the daemon's own `memmove` was three times as fast.
The kernel copies each page with `rep movsb`. A loop of those on the test machine, an AMD Zen 3, in GB/s:

| Page offset of source, destination | Cached | Uncached destination |
|---|---|---|
| 0, 0 | 50 | 10.7 |
| 0, 16: a page-aligned reply into a large `malloc` | 2.9 | 2.1 |
| 0, 32 | 48 | 10.7 |
| 2,048, 16 (chosen) | 43 | 9.8 |
| 2,048, 0 | 48 | 10.5 |

An Intel Xeon had no slow case, so expect no gain from the offset there. The rows below are cumulative. They are medians of five or six runs of 3 s in random order, in µs:

| `bench/compare_versions.py peak` | Hit p50 | Hit p99 | Publish p50 | Publish p99 (range) | Daemon CPU for each operation |
|---|---|---|---|---|---|
| bc2c8dd | 659 | 2,138 | 754 | 1,892 (1,819–2,048) | 210 |
| 44d534b | 754 | 2,458 | 893 | 2,163 (2,130–2,327) | 246 |
| The only reader tests for a backlog at every eighth request, and polling is suspended for a number of requests instead of a time | 725 | 2,343 | 860 | 2,048 (1,819–2,261) | 233 |
| Payload buffers start at page offset 2,048 | 664 | 1,655 | 819 | 1,794 (1,622–1,982) | 209 |

A later build that also had checksums of records and file data ran three times three rounds of 5 s. Against bc2c8dd, its publish p99 was 0.91, 0.92 and 0.95
(the worst round 1.07), and its hit p99 0.75, 0.75 and 0.81. The publish p50 was still 6 to 10% higher.

With 4 clients on each of 8 mounts in a closed loop, the offset and the new suspension raised 45,500 operations/s to 49,400, and the sampling to 51,000. With one client on each,
27,300 became 26,900, the hit p99 fell from 1.8 to 1.1 ms, and the daemon's CPU time rose from 156 to 213 µs, since it polls more.

| Not kept | Result at the peak |
|---|---|
| Polling without suspensions, for 80 or 300 µs | My first guess, since only 5% of the replies were followed by a poll. The publish p99 was 1.5 and 2.1 times that of bc2c8dd |
| The same only after requests that usually have a successor | 1.6 to 1.8 times, and the closed loop fell by 40% |
| No polling | 7 to 13 µs less CPU time, but the closed loop fell from 26,900 to 21,100 |
| `SCHED_BATCH` for the readers | The best on idle CPUs: p99 1,475 (hit) and 1,614 (publish). With all 32 CPUs busy and 2,000 operations/s, the publish p99 rose from 8 to 18 ms, and build hosts are busy |
| A time slice of 0.1 or 0.2 ms for the readers | No gain on idle CPUs. On busy ones, the p50 fell by a fifth, but the publish p99 rose from 8.1 to 9.4 ms |
| A second reader before each reply above 200 kB | p99 1,704 and 1,778: no change |
| `vmsplice` and `splice` for large replies | No change of the p50 or the CPU time |
| Non-temporal stores for file data | Publish p99 1,851 against 1,802, in seven later runs |
| No lock call in `publish_generation` | In those runs, 2% off each p50, and nothing off a p99 |
| Huge pages for the buffer, the heap or the code; a position-dependent executable | No gain in the p50 |

## Across the moves and renames

886763a and 12c1da7 alternated five times, with 8 default mounts in a closed loop of 3 s. Over TCP the medians were 4,720 and 4,800 operations/s.
On a mapped pool they were 20,500 (17,100 to 21,800) and 17,700 (17,100 to 22,600), which is too noisy to decide.
Six pairs with 48 mounts, which saturate the CPUs, had medians of 77,900 and 78,000.
