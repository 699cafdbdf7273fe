# Roofline and missed targets

## The targets of version 1.3

**One target holds: a mapped pool's hit p99 with small objects. All others are missed, or not shown to hold.**

Cells are medians of three rounds at 30b2d307, on an idle 32-CPU AMD EPYC with Linux 6.18. Pairs are for small and medium objects. The first five rows are ratios to nginx, where above 1 is better.
The column of 19255a7 is from when the targets were set, on other machines, so compare it with care. [Performance](../../docs/reference/performance.md) has both versions side by side.

| Figure | 19255a7 | Target | Now | Profile | Roofline | Attempts |
|---|---|---|---|---|---|---|
| Mapped pool, operations/s for each server core | 0.69; 0.58 | 1.5; 1.25 | **0.86; 0.74** | [Flat](../cache/http-event-loop.md#a-later-profile): the kernel 27%, lookups and commits 27% | [8; 22 µs](../cache/http-event-loop.md#what-limits-it-now), where the target allows 11; 27 | [The event loop](../cache/http-event-loop.md), [a thread for a busy connection](../bugs/shared-epoll-instance-limits-throughput.md), [cheaper eviction](../cache/automatic-eviction.md#the-cost-of-an-eviction) |
| Mapped pool, publish p99 | 1.0; 0.84 | 2 | **1.28; 1.36** | The same, of CPU time only | [Below](#rooflines) | The same. None was aimed at the p99 |
| Mapped pool, hit p99 | 0.86; 0.57 | 1 | 1.10, which holds; **0.68** | The same | [Below](#rooflines) | [Streaming a hit](../cache/http-event-loop.md#what-limits-it-now) was estimated for a remote pool, and not built |
| Memory server, its CPU time for each operation | 1.0; 0.69 | 2; 1.25 | **1.30; 0.84** | [Below](#profiles) | [Below](#rooflines) | [The codec](../servers/replica-critical-sections.md#changes), [one round trip for a publish](publish-in-one-round-trip.md), [repeated reads](../core/repeated-reads.md), cheaper eviction |
| Memory server, hit p99 and publish p99 | 0.38 to 0.47 | 0.8 | **0.50; 0.40 and 0.48; 0.58** | [Below](#profiles), of CPU time only | [Below](#rooflines) | One round trip for a publish, and the event loop |
| A remote host's CPU time, to its roofline | 5 to 5.8 | 2.5 | **About 7**, or 3 to 4 after scaling the roofline to this machine | [The kernel 34%, eviction 10%](../servers/word-cache.md#what-limits-it-now) | [Below](#rooflines) | [The cache of words](../servers/word-cache.md), repeated reads, [bounded connections](../servers/bounded-connections.md) |
| Two copies to one: throughput; p99 | 0.48; 3.5 | 0.8; 1.3 | **0.42; 2.9** for an upload, 1.4 for a read | [The kernel 41%, page sums 14%](two-copies-cpu-time.md#profile) | [2.4 times the segments](two-copies-cpu-time.md#method) | [Critical sections](../servers/replica-critical-sections.md), [vector sums and the log's wake-up](two-copies-cpu-time.md#changes), [a busy primary](../servers/busy-primary.md) |
| Default mapped mount, to cbeb12d: `/dev/fuse`; io_uring | 0.73; 0.80 | 1.25 | **0.94; 0.92** at [21cce4b7](cost-of-version-1.3.md#the-final-code) | [`/dev/fuse`](../mount/device-loop.md#profile-and-roofline), [io_uring](mount-speed.md#roofline) | [1.0 to 1.2 times cbeb12d](../mount/device-loop.md#profile-and-roofline); [FLUSH](../mount/mount-request-counts.md) adds 11% to the requests | [Twelve, of which three were kept](../mount/device-loop.md). None for io_uring in this version |
| Default mount over TCP, to MooseFS | About 1 | 2 | **0.97** | [The device 30%, sockets 26%](../mount/device-loop.md#profile-and-roofline) | 7 requests and 6 round trips for each operation (the same page) | [Polling, fewer readers, spinning](../mount/device-loop.md) |
| PUT; GET of 35 MB at 0.4 ms, to nginx | 0.43; 0.62 | 1 | **0.66; 0.72** in [a disturbed run](#a-disturbed-run), and 0.82 to 0.90; 0.90 to 1.07 earlier | [A trace of a PUT's batches](../cache/pipelined-uploads.md#why-a-put-misses-nginxs-rate) | 0.84 for a PUT (the same page) | [Pipelined parts, and an earlier read-ahead](../cache/pipelined-uploads.md) |
| A build's time in the cache with two copies, p99, to nginx | 13 to 37 on a similar load, and 2.8 on this one | 1.5 | **3.2**. One copy has 1.6, and a mapped pool 0.86 | [Below](#profiles) | [Below](#whole-builds) | Those of two copies. None was aimed at this load |

The last five rows come from `bench/compare`. The throughput of two copies is that of `saturated`, and their p99 that of `builds`. With one client for each host, two copies have 0.65 of one server's rate.

### The comparison on 8 server cores

nginx, one daemon that maps the pool, or one memory server had 8 CPUs. The load generator and a remote pool's 8 hosts had the other 24. The pool of 4 GiB was full.
The load was `poolfs bench --mix publish=17,race=3,hit=50,miss=30 --zipf 0.9 --shared-names 2000 --external-eviction`: a closed loop of 128 clients for the rates and CPU times, and 20,000 operations/s for the latencies. Times are µs.

| | 1,000 operations/s | Server CPU | All processes' CPU | Publish p50 | Publish p99 | Hit p50 | Hit p99 |
|---|---|---|---|--:|---|--:|---|
| Small, nginx | 135, 143, 137 | 57, 53, 55 | 96, 91, 95 | 247 | 630, 581, 598 | 217 | 548, 503, 532 |
| Mapped | 113, 123, 120 | 71, 65, 67 | 118, 107, 108 | 223 | 511, 454, 466 | 217 | 516, 458, 450 |
| Memory server | 104, 109, 107 | 43, 43, 43 | 265, 256, 259 | 614 | 1,261, 1,212, 1,261 | 471 | 1,064, 1,015, 1,064 |
| Medium, nginx | 92, 94, 99 | 84, 83, 79 | 159, 156, 151 | 323 | 1,572, 1,556, 1,654 | 270 | 1,130, 1,163, 1,179 |
| Mapped | 68, 69, 68 | 117, 115, 118 | 201, 197, 203 | 282 | 1,146, 1,163, 1,212 | 286 | 1,687, 1,671, 1,736 |
| Memory server | 50, 48, 49 | 98, 98, 96 | 521, 529, 520 | 696 | 2,686, 2,686, 2,981 | 663 | 3,080, 2,916, 2,949 |

### Rooflines

A bare TCP server on a 12-CPU virtual Xeon took 8 µs of CPU time for a small object and 22 for a medium one. That is the roofline of a mapped daemon and of a memory server. A remote host has two more exchanges, and so 26 and 48.
The comparison's machine is slower: nginx took 55 and 83 µs there, against 24 and 46 on the Xeon. Scaled by those ratios, the rooflines are 18 and 39 µs, and 60 and 86 for a host.

- **The memory server** takes 43 and 98 µs, which is 2.3 and 2.5 times the scaled roofline. The targets allow 28 and 66.
- **A remote host** takes about 177 and 352 µs. That is the time of all processes without the server and the generator, whose time is taken from nginx's run.
- **The p99 on a mapped pool.** A bare round trip on the Xeon had a p99 of 250 µs, which is the wake-up of an idle CPU, and a transfer of 1.1 MB took 226 µs.
  The target for small publishes is 300 µs, and so nearly that wake-up alone. For medium objects there is room: the targets are 790 µs for a publish and 1,160 for a hit, against a roofline of about 500.
  A hit is copied and verified whole before its first byte is sent, where nginx uses `sendfile`. That is my guess for its 1,690 µs. No trace of the slowest requests was taken.
- **The p99 with a memory server.** A request has two exchanges in sequence and nginx one, and the medians are 2.2 to 2.5 times nginx's. So the roofline is about 0.5 for every request that reaches the server, and the measured 0.40 to 0.58 are at it.
  A ratio of 0.8 needs the two transfers to overlap, and a cheaper local exchange.

### A disturbed run

The cases with cbeb12d, `link`, `peak` and `faults` ran on a machine whose CPUs waited for the hypervisor 14 to 24% of the time. The default mount had a fifth of its usual rate.

| Ratio | Rounds |
|---|---|
| Mapped mount to cbeb12d, `/dev/fuse` | 0.84, 0.48, 0.77 |
| The same with io_uring | 1.21, 1.35, 1.28 |
| Mount over TCP to cbeb12d | 1.12, 0.83, 0.52 |
| PUT of 35 MB to nginx | 0.38, 1.12, 0.66 |
| GET | 0.68, 0.72, 0.76 |

The ratio of io_uring is above its target, but I do not count that. The median publish was 13 to 22% slower than at cbeb12d, so the gain comes from the stalls. On an idle machine, the mount has 0.97 of
the rate of 19255a7 over `/dev/fuse` and 0.99 over io_uring. With that version's 0.73 and 0.80, that gives 0.71 and 0.79 of cbeb12d. [A later run](cost-of-version-1.3.md#the-final-code) on a quiet machine showed that this product was wrong too.

### Profiles

`perf record -p` sampled four hosts and their servers for 4 s, on a machine with a load average of 150. That overstates context switches. Shares are of each group's samples.

| Load | Processes | Kernel | Of which switches and wake-ups | poolfs | C library | The largest functions in user space |
|---|---|--:|--:|--:|--:|---|
| The mix, small, one server | Server | 71% | 39% | 18% | 9% | `execute_operations` 3.8%, `memmove` 3.7%, `decode_batch` 2.8% |
| | Hosts | 50% | 28% | 33% | 14% | `WordCache` 5.1%, mutexes 3.4% |
| The mix, medium, one server | Server | 71% | 35% | 15% | 12% | `memmove` 5.6%, `execute_operations` 2.8%, `decode_batch` 2.1% |
| | Hosts | 58% | 25% | 26% | 14% | `WordCache` 4.5%, `memmove` 3.3% |
| Builds, two copies | Servers | 69% | 36% | 19% | 10% | Page sums 3.3%, `memmove` 1.6% |
| | Hosts | 59% | 29% | 27% | 12% | `WordCache::find` 1.9%, mutexes 1.7% |

The server's target needs a third less CPU time, and all of its user code has under 30%. So only fewer exchanges can reach it, such as pipelined requests on one connection. That is not built.

### Whole builds

Each of a build's 8 clients sends about 75 requests in turn. A request to nginx is one exchange. With two copies it is at least two in sequence, and an action hit also looks up its blobs and commits their use, which waits for the backup.
So on loopback, where an exchange costs the same everywhere, the roofline is about twice nginx's time for every request that reaches a server. Only hits that need no server could give 1.5.

**With two copies, a build takes longer than at 19255a7:** the p50 is 1.17, 1.18 and 1.13 times as long, and the p99 1.30, 1.13 and 1.41 times. Uploads are faster, and the median blob read is level.
On a loaded machine with four hosts, the builds were level in three alternating runs. But an action hit's p99 was 10.6, 13.0 and 10.0 ms against 9.3, 8.7 and 7.1.
My guess is that an action's blobs are now in several partitions, so that the commit of their use spans those. That is not confirmed.

### Wrong guesses

- [The polling of a remote host](../mount/device-loop.md#kept) had doubled the rate of one mount, and predicted 1.6 to 2 times MooseFS. With 8 mounts on this machine, the rate is 1.00 times that of 19255a7. The cause is not known.
- The first `saturated` case let the clients delete their objects, in a tree of 260 MiB on a pool of 2 GiB, and reported thousands of missing objects. At 3 GB/s of uploads, about 10,000 deleted files waited for
  the reclaimer. With them the pool reached the threshold of eviction, and the hosts evicted 443 to 1,233 live entries in 3 s, at an age of 0.2 to 0.3 s. 19255a7 evicted 700 to 1,949.
  Without a budget, no object was missing. Eviction may do that, but it should not count space that is about to be freed. The case now runs on a full pool, like the main job.
  That bug has [since been fixed](../bugs/deleted-files-cause-eviction.md), and the first case is back under the name `deleting`.

## The targets of the first versions

### Problem

A ratio against a peer does not say how much is left to gain. Two limits do: a FUSE daemon that does
no work, and the count of misses and CAS operations times their unit costs. A decorator around `Pool`
counts the latter on the real code (`poolfs_library_bench costs`). [The figures of version 1.1](figures-of-version-1.1.md) have the counts.

### What the counts showed

I expected cache misses to dominate the library. At the baseline a publish had 7.3 dependent misses
and 87 CAS operations, worth 2.6 µs, and took 8.5 µs. The profile of user time was flat: 22% in
executing batches, 19% in the seven calls of a single-word load, and 12% in building and sorting the
commit's operations. So the gap was instructions.

Direct word loads, operations built in place and overlapped prefetches followed. Measured together,
and not one by one, against the baseline in three alternating rounds:

| | baseline | after |
|---|---|---|
| Publish and evict, one process, per second | 74,800, 77,400, 78,100 | 113,800, 103,800, 112,900 |
| 32 processes, millions per second | 1.42, 1.32, 1.48 | 1.97, 1.94, 2.02 |
| 8 mounts, io_uring, pinned, operations per second | 51,300, 58,100, 50,900 | 54,100, 55,700, 51,300 |

A gain of 45% in the library is within the noise through a mount. The daemon's time is 80% kernel,
11% poolfs and 7% copying, so only fewer requests or fewer copies can move the main job.

### A large hit

The target for the hit p99 is a fifth of MooseFS's. poolfs has 0.28 and the floor 0.22, so no file system
behind this transport reaches it. A hit of 1.1 MB spends 15% of its time in the daemon's copy, 11% in the
kernel's, about 20% in the kernel's work for each page of the daemon's buffer, and 12% in verification.

| Attempt | p50 of that hit in µs, three alternating runs on Linux 7.3 | Outcome |
|---|---|---|
| None | 410, 336, 418 | |
| A registered buffer pool (Linux 7.3), which is pinned once | 315, 377, 279 | Perhaps 20%, but not beyond the noise. It pins 1 MiB for each thread |
| Requests of 256 KiB, so that the buffer stays in the cache | 385, 447, 385 | No gain, and smaller atomic writes |
| Zero-copy (Linux 7.3) | Not built | R3 validates after the copy. A failed attempt would already have put another file's bytes into the program's buffer |
| Huge pages for the buffers | | [No gain](benchmark-method.md) |
| Omitting the READ at the end of the file | | There is none: the benchmark stops at a short read. R12 requires it of a program that reads on |

[registered-buffers.patch](../mount/registered-buffers.patch) has the first two, as prototypes on commit c9de1fd.
The guess that the client migrates between CPUs had been dismissed after a test on a loaded machine. On
an idle one it was [right](../mount/fuse-scheduling.md).

### A compile from a sealed image

The first figures were 5 to 17% above tmpfs, and the warm build was always slower than the cold one. It
also always ran last. With each pair of builds between two on tmpfs, and the order alternating, the
medians are -3 to 5%, and single rounds -5 to 12%. So the miss was mostly the method, and the noise is
still as large as the target.

| Requests of a warm build | |
|---|---|
| OPEN and RELEASE, nearly all of sealed files | 6,643 and 6,659 |
| WRITE and READ of object files, which `as` makes through a small buffer | 2,088 and 1,825 |
| LOOKUP, GETATTR and all others | 197, 83 and 111 |

No lookup, attribute or page of a sealed file is requested twice. The kernel omits OPEN only for a whole
connection, and would then cache mutable files too. A second connection for each sealed subtree could
omit it, but would be a mount of its own, which makes `umount` of the pool fail. At about 20 µs for each
request, it would save 1% of the build's 25 CPU seconds, so it was not built.

### mkfs

It had taken 9 and 20 times as long for ten times the files. Three runs in a row took 0.89, 0.33 and
0.33 s for a base of 100,000 files, and 7.5, 2.7 and 3.3 s for a million (the last under `perf`). The
slow run was still allocating the pool after 6 s: the hypervisor provides memory at its first use. The
20 had compared a first run with a later one. The benchmark now reports both, and later runs give 7.8
to 9.7. `mkfs` needed no change.

### The other misses

- **Ten times MooseFS without pinning** (9.1). The floor has 10.5 times. Each of the two directories in
  a path costs a request, and a rename has two paths.
- **Four times tmpfs with one process** (2.8 to 3.1). See [the library's speed](library-speed.md).
- **No fall up to 256 hosts** (0.83 to 0.97 of 32 hosts). Retries are at most 0.002 per operation.
  Eight processes share each CPU, and I did not separate that cost from the pool's.
- **A lookup among 10 million files** (about 2). See [its attempts](../core/lookup-in-a-large-pool.md).

### The comparison on another machine

The figures above are from Linux 6.18, measured in parts. One whole invocation on a machine with Linux 7.3 met
three of those targets: 13.5 times MooseFS without pinning, a hit p99 of 0.14, and 4.5 times tmpfs. No change of
poolfs explains that; tmpfs is a third slower there. Two figures were worse. A first build over `/dev/fuse` took
1.11 times as long as on tmpfs. And 256 hosts reached 0.78 of 32, which was [a regression](../core/full-pool.md).

### Figures to distrust

- On `/dev/fuse`, poolfs had been 3 to 12% faster than the daemon that does no work. Only poolfs had a
  scheduling group of its own. Since the floor has one too, poolfs is at 83 to 84% of it.
- On io_uring, the ratio to the floor rose from 78 to 80% to 84 to 85%, while poolfs stayed level with
  its baseline. Both now get a FLUSH at each `close`, and the [scheduling policy](../mount/fuse-scheduling.md)
  slows the floor a little.
