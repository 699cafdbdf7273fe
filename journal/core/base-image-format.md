# Base image format and cache

## Problem

A compile of one file makes about 4,000 path calls, most of them in the base image. The image can have
2 million files, and a mount must start in under a second, so nothing may read the whole image at
mount time. A host behind a memory server pays 2.6 ms for every dependent read.

## Directory lookup

| option | dependent reads in a directory of 1 million | verdict |
|---|---|---|
| sorted array, binary search, separate name table | 20 steps, each an entry and a name: 40 | Not built: over the network the count alone rules it out. |
| open addressing with a separate name table | slot, then name: 2, more on collisions | Not built: a slot and a name would each need a checksum. |
| bucket index, entries with inline names | index pair, then bucket: always 2 | Chosen. One checksum covers a bucket. |

Two entries per bucket cost 4 index bytes per name. Listings come out in hash order, which POSIX allows.

`poolfs_image_bench`, on a shared EPYC virtual machine, with 4 KiB pages and every checksum verified:

| names in the directory | miss | hit, with its inode |
|---|---|---|
| 100 | 67 ns | 144 ns |
| 1,000,000 | 355 ns | 868 ns |

The large case is the two or three cache misses. A FUSE request costs over 10 µs, so nothing more is to
be gained here.

## Validation

The starting design validated the image "in one bounded pass". For 2 million files that is 170 MB of
metadata, or 3 s over the network, at every mount. Instead each header, inode and bucket has a checksum
that is verified at each use, and the pass runs only in `fsck`. Bounds checks alone would not have been
enough: a flipped bit in a name or a size would have given a wrong answer instead of EIO.

Checksums hide the checks behind them from a fuzzer, so the fuzzer repairs them after each mutation.
The rule that a directory's number exceeds its parent's makes a cycle impossible even then, at the cost
of one comparison per entry.

## Cache chunk size

Trace: the 530 headers (8.0 MB) of `<bits/stdc++.h>`, GoogleTest and spdlog, each resolved from the
root and read once, in an image of `/usr/include` (24,947 inodes, 254 MB). Round trips and bytes were
counted. The time is computed from them, at 2.6 ms and 54 MiB/s.

| cache | round trips | fetched | time |
|---|---|---|---|
| none | 6,265 | 8.3 MB | 16.4 s |
| 4 KiB chunks, read-ahead | 421 | 9.7 MB | 1.27 s |
| 16 KiB chunks, read-ahead | 257 | 11.6 MB | 0.87 s |
| 64 KiB chunks, no read-ahead | 170 | 14.2 MB | 0.69 s |
| **64 KiB chunks, read-ahead** | 142 | 15.8 MB | 0.65 s |
| 256 KiB chunks, read-ahead | 59 | 22.1 MB | 0.54 s |

The guess was that the optimum lies at 64 KiB, where a chunk takes half a round trip. For one host it
does not: neighbouring headers are so often needed together that 256 KiB is 16% faster. It also fetches
40% more, and 48 hosts that start together share the server's link, so 64 KiB stayed. Read-ahead alone
gains only 6% on headers. It is there for executables: reading 8 MiB in 4 KiB pieces takes at most 21
round trips instead of 129.

## mkfs

The pool is built in an `O_TMPFILE` file and linked when it is complete. A named temporary file was the
alternative, but SIGKILL or the OOM killer would leave hundreds of gigabytes of tmpfs allocated under a
hidden name. The price of either is that `--force` needs room for both pools at once.

Thread count, for 2 million files of 1,000 bytes from tmpfs into a 3 GiB pool, on 32 cores with a load
average of 29 from other work, run alternately:

| threads | wall time | system time |
|---|---|---|
| 1 | 23.1 s | 18 s |
| **8** | 6.3, 6.1, 4.7 s | 34, 31, 23 s |
| 16 | 6.5, 6.5, 6.3 s | 68, 76, 66 s |

The first version used 16, which only doubled the system time. Every open walks the same path prefix and
takes a descriptor from one table, so that is the likely contention; it was not profiled. 200,000 files
took 2.4 s, most of it allocating the pool. `fsck` of the two images took 0.10 and 0.58 s.

The root was first pinned in every pool, so that the kernel could cache it. That was wrong: nobody could
have given the root of a new pool to the build user. It is now pinned only as the ancestor of a seal.

## Costs in version 1.3

Up to 8 threads scan and copy. `mkfs` needs about 250 bytes of memory per name, and the image takes
74 bytes per file plus its name and its content.

A source path can have 4,095 bytes. With `--allow-other`, each unsealed directory of a path added about 12 µs on a mapped pool, and 40 µs with a memory server; the commit of that measurement was not recorded.

Such a host caches the image in 64 KiB chunks, 256 MiB by default
(`FileSystemOptions::image_cache_size`). Metadata has up to half of the cache to itself, so a large
file evicts no directory. The files of a directory are adjacent, so one round trip fetches several.
Sequential reads fetch up to 448 KiB ahead.

"Such a host" is one that uses a memory server.
