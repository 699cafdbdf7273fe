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

## Against bc2c8dd: missed by 8%

At 93d3de6, the publish p99 was 0.94 to 1.10 times that of bc2c8dd in three pairs, and 1.37 to 1.51 in three pairs while the hypervisor withheld CPUs.
`strace` showed the same FUSE requests for each operation, and one frequent new system call. `HolderSlot::publish_generation`
([pool identity](pool-identity.md)) extends a file lock in each clock tick in which a mount is active, and all mounts of a pool file share that inode's spinlock.

The guess was that this lock explains the difference. Nine rounds with a build that skips the call showed that it explains little, except perhaps the outliers:

| Against bc2c8dd (publish p99 1.9 ms) | 60891bc | Without the lock call |
|---|---|---|
| Publish p99 | 1.08 | 1.06 |
| Hit p99 | 1.09 | 1.06 |
| Publish p99, worst round | 2.58 | 1.17 |

One profile on a loaded machine had about 18% more time in the daemon's own code for each request, spread over many functions.

The lock stays. One mount could extend it for all others in each tick, but that needs a new word in the format, and a restored copy that lacks
that mount's slot could go unnoticed. Hosts of a DAX device or of a memory server never make the call.

## Across the moves and renames

886763a and 12c1da7 alternated five times, with 8 default mounts in a closed loop of 3 s. Over TCP the medians were 4,720 and 4,800 operations/s.
On a mapped pool they were 20,500 (17,100 to 21,800) and 17,700 (17,100 to 22,600), which is too noisy to decide.
Six pairs with 48 mounts, which saturate the CPUs, had medians of 77,900 and 78,000.
