# Figures of version 1.1

These cases of `bench/compare` (`compile`, `library` and `capacity`) last ran on an idle machine at commit 80e31a4, before checksums. The machine had 32 CPUs of an AMD EPYC and Linux 6.18.
Cells are medians of three rounds. `git show 19255a7:docs/performance/results.txt` has every value, and [Performance](../../docs/reference/performance.md) the current figures of the other cases.

## Does compiling on a mount slow a build?

GoogleTest is compiled with 8 jobs, from sources and system headers in a sealed [base image](../../docs/guide/base-image.md), into a pool on shared memory.

| In seconds | tmpfs | First build | Second build |
|---|--:|--:|--:|
| `/dev/fuse` | 4.6 | 5.9 | 5.3 |
| io_uring | 4.6 | 4.9 | 4.7 |

Most of the build's requests open and close headers. The rounds over `/dev/fuse` range from 1.08 to 1.33 times tmpfs.

## How fast is the library?

| | Library | tmpfs |
|---|--:|--:|
| 4 KiB publishes/s in one directory, 1 process | 117,000 | 40,600 |
| 4 KiB publishes/s in one directory, 32 processes | 1,720,000 | 45,000 |
| Sequential write, GB/s | 13 | 2.5 |
| Sequential read, GB/s | 20 | 6.8 |

Sequential transfers run at the speed of `memcpy`. tmpfs locks the directory for each change, and [the library](../../docs/guide/library.md) does not.

## Does it slow down with more files?

| | 10,000 files | 1 million files |
|---|--:|--:|
| Library lookup, µs | 0.97 | 1.5 |
| Library hit, µs | 3.3 | 3.5 |
| Library publish, µs | 5.7 | 5.7 |
| Listing a tenth of the files, ms | 0.18 | 18 |
| `prune` of those, s | 0.071 | 1.1 |
| The daemon's private memory afterwards, MiB | 4.3 | 12 |
| Mount, s | 0.044 | 0.042 |
| `fsck`, s | 0.035 | 1.2 |

A lookup is four dependent cache misses, and the small pool fits into the CPU cache.

## What would a CXL fabric add?

The last two rows are a projection for a fabric with 400 ns per miss, and leave out its bandwidth. On this machine, a dependent cache miss
takes 196 ns, a CAS 6.4 ns and writing a cold 4 KiB block 427 ns; the roofline is their sum over one library operation. A batch of pool
accesses counts as one dependent miss if it touches a line that the last 256 batches did not.

| 4 KiB objects | Publish | Hit | Miss | Evict |
|---|--:|--:|--:|--:|
| Batches | 52 | 22 | 4.0 | 19 |
| Dependent misses | 8.2 | 6.0 | 1.0 | 9.6 |
| CAS | 73 | 9.0 | 0 | 32 |
| Roofline, µs | 2.5 | 1.7 | 0.20 | 2.1 |
| Measured among 1 million files, µs | 5.7 | 3.5 | 0.76 | 2.3 |
| Added if each dependent miss takes 400 ns, µs | 1.7 | 1.2 | 0.20 | 1.9 |
| Added if every batch waits 400 ns, µs | 21 | 8.8 | 1.6 | 7.7 |

Against the median publish or hit of a mount over io_uring, that is under 1% in the first case and up to 10% in the second.

On a DAX device, poolfs also writes back each cache line that it modifies. Forced on DRAM (`--write-back`), this raises the median library
publish from 5.4 to 23 µs, and lowers 32 processes to 660,000 publishes per second.
