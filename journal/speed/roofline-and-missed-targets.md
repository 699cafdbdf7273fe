# Roofline and missed targets

## Problem

A ratio against a peer does not say how much is left to gain. Two limits do: a FUSE daemon that does
no work, and the count of misses and CAS operations times their unit costs. A decorator around `Pool`
counts the latter on the real code (`poolfs_library_bench costs`). `docs/reference/performance.md` has both.

## What the counts showed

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

## A large hit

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

## A compile from a sealed image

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

## mkfs

It had taken 9 and 20 times as long for ten times the files. Three runs in a row took 0.89, 0.33 and
0.33 s for a base of 100,000 files, and 7.5, 2.7 and 3.3 s for a million (the last under `perf`). The
slow run was still allocating the pool after 6 s: the hypervisor provides memory at its first use. The
20 had compared a first run with a later one. The benchmark now reports both, and later runs give 7.8
to 9.7. `mkfs` needed no change.

## The other misses

- **Ten times MooseFS without pinning** (9.1). The floor has 10.5 times. Each of the two directories in
  a path costs a request, and a rename has two paths.
- **Four times tmpfs with one process** (2.8 to 3.1). See [the library's speed](library-speed.md).
- **No fall up to 256 hosts** (0.83 to 0.97 of 32 hosts). Retries are at most 0.002 per operation.
  Eight processes share each CPU, and I did not separate that cost from the pool's.
- **A lookup among 10 million files** (about 2). See [its attempts](../core/lookup-in-a-large-pool.md).

## The comparison on another machine

The figures above are from Linux 6.18, measured in parts. One whole invocation on a machine with Linux 7.3 met
three of those targets: 13.5 times MooseFS without pinning, a hit p99 of 0.14, and 4.5 times tmpfs. No change of
poolfs explains that; tmpfs is a third slower there. Two figures were worse. A first build over `/dev/fuse` took
1.11 times as long as on tmpfs. And 256 hosts reached 0.78 of 32, which was [a regression](../core/full-pool.md).

## Figures to distrust

- On `/dev/fuse`, poolfs had been 3 to 12% faster than the daemon that does no work. Only poolfs had a
  scheduling group of its own. Since the floor has one too, poolfs is at 83 to 84% of it.
- On io_uring, the ratio to the floor rose from 78 to 80% to 84 to 85%, while poolfs stayed level with
  its baseline. Both now get a FLUSH at each `close`, and the [scheduling policy](../mount/fuse-scheduling.md)
  slows the floor a little.
