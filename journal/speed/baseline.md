# Baseline

The commit `cbeb12ddf5dcc414ecda3d1937c34ab7402ee127` has the tag `baseline`. It is the first on
which the main job ran from end to end, and `bench/compare` built it as the reference for later
speed work. The figures here were taken up to twenty minutes before the tag, on the same library and
mount without a few fixes that the tag has. `docs/reference/performance.md` of 72d6f97 compares the tag itself with that release.

At the tag, `./dev demo` passed: each of the three other hosts had 26 cache hits of 26, and `fsck`
found the pool consistent.

## 48 mounts at today's peak for 60 s

`poolfs bench host*/ --peak --duration 60 --fill 90 --prefill` on an 8 GiB pool, over io_uring
without pinned directories, on a 32-core machine with a load average of 28 from other work:

| | publish | hit | miss |
|---|---|---|---|
| p50, µs | 1,229 | 786 | 365 |
| p99, µs | 2,982 | 2,556 | 1,278 |

It ran 19,982 operations per second and dropped none. It wrote 23 GiB, which is three turnovers, and
verified 58 GiB, with no error and no wrong answer. `fsck` found the pool consistent.

## On an idle machine, one run

| | baseline | reference |
|---|---|---|
| 8 mounts, io_uring, pinned, operations/s | 54,700 | MooseFS 4,850; floor 71,800 |
| 8 mounts, `/dev/fuse`, not pinned | 18,800 | |
| Library, 4 KiB publish and evict, 1 process, per second | 72,500 | tmpfs 41,300 |
| The same, 32 processes | 1,424,000 | tmpfs 50,900 |
| The same, 256 hosts | 1,396,000, with 0.001 retries per operation | |
| 48 hosts publish one name | 76,000 | one host 120,800 |
| Sequential write and read, GB/s | 12.2 and 19.1 | `memcpy` 13.0 and 19.9 |
| Random 4 KiB write and read, one thread, per second | 220,000 and 696,000 | tmpfs 625,000 and 713,000 |
| Lookup among 10 million files, ns | 1,733 | 941 among 10,000 |
| `fsck` of 10 million files, s | 47.8 | 2.95 for 1 million |

| Pool accesses | batches | CAS | batches that wait for memory |
|---|---|---|---|
| publish | 75.5 | 86.7 | 7.3 |
| hit | 20 | 7 | 6.0 |
| miss | 6 | 0 | 1.0 |
| evict | 24.4 | 31.9 | 9.6 |
| reclaim | 16.1 | 29.9 | 6.4 |
