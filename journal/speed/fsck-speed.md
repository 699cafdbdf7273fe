# Speed of fsck

## Problem

`fsck` is exact only if no host commits during a pass, so its duration is how long an operator must keep a
farm idle. At 10 million files it took 96 s and 3.2 GB, almost six times as long as creating them from six hosts.

A profile gave 47% to the hash table of inodes, 4% to that of listing slots and 9% to freeing their nodes.
The table scan meets records in hash order, so each of the several accesses per file missed the cache in the
bucket array and again in a node of about 170 bytes.

## Options

| option | verdict |
|---|---|
| An open-addressed hash table | Not built: it halves the misses, keeps the memory, and needs another dependency. |
| Arrays indexed by listing slot and word line | Not built: their size follows the pool's capacity, which is 2.9 GB for an empty pool of 512 GB. |
| Compact arrays, sorted and merged | Chosen. Only directories and base inodes, which need counts from many places, stay in a hash table. |
| Several threads | Not built: the simulator runs `fsck` on one thread. It is the next step if one is needed. |

## Result

Files in 6 directories, in a mapped pool. Other work kept the 32 cores at a load average of 70 to 100, so the
times are noisy. The runs at 1 million alternated.

| files | hash tables | sorted arrays |
|---|---|---|
| 1 million | 8.8, 6.1, 5.0 s; 307 MB | 1.2, 1.1, 1.9 s; 131 MB |
| 10 million | 96 s (one run, under `perf`); 3,177 MB | 24.2, 24.1 s; 1,275 MB |

The same commit stopped building a `std::function` per checked object, and stopped writing the bitmap of
reserved units for units that are not reserved. Those two were not measured separately.

Ten times the files take about twenty times as long, so this is not linear in practice. Sorting is now a third
of the profile, and random accesses to the ownership bitmaps and the records, which no longer fit a cache, are
27%.

## Through a memory server

On 48 hosts, 192,000 files [took 175 s](replication-on-machines.md). Each listing page, shard, shard table and extent node was a round trip, and each worker four.

| option | verdict |
|---|---|
| Check the trees breadth-first | Not built: a page's check needs the results of its children, and an error must name its inode. |
| Keep the scan of the line and page heaps in memory | Not built: it omits records, and one damaged word would fail many directories. |
| Prefetch the trees of all inodes of a table scan, level by level | Chosen. The checks are unchanged, and load whatever the prefetch has skipped. A mapped pool needs none. |

A remote scan also covers 16,384 buckets instead of 256, and a host record takes three batches. The three changes were measured only together, with
64 directories of 8 KiB files in a pool of 2 GiB, and not on separate machines:

| | before | after |
|---|---|---|
| Requests for 10,000 files | 3,683 | 297 |
| 100,000 files over loopback, idle machine, one run | 1.31 s | 0.33 s |
