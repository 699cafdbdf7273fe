# A lookup among 10 million files

## Problem

The target is 1.5 times the latency of a small pool. A lookup had 1.2 to 3.1 times, and a miss 1.6. Each figure
was one sample of a few milliseconds, so I suspected noise. With the median of 41 such samples a lookup still had
2.1 to 2.2 times, and a miss 1.3 to 1.4.

A profile of the whole benchmark has its largest share, 15%, in the function that loads buckets. A lookup is a
chain of four loads: the name's buckets, its record, the inode's buckets and its record. The directory of the small
pool has 1,000 files and fits into the CPU cache, so it pays for none of them. The difference is 1.1 µs, and
four misses of 200 ns with their page walks would explain it. The target allows 0.5 µs.

## Attempts

`poolfs_library_bench capacity --files 10000000`, in ns, six alternating runs each. Other guests of the machine
changed its speed by up to 1.6 times between runs, so the medians matter more than the ranges. Each row includes
the rows above it.

| | Lookup | Range | Miss | Range |
|---|---|---|---|---|
| Before | 2,160 | 1,742–2,596 | 1,050 | 780–1,357 |
| The name's buckets are prefetched before the directory is loaded (kept) | 2,015 | 1,878–2,233 | 920 | 864–971 |
| The name record refers to the inode's record, which is prefetched | 1,960 | 1,742–2,088 | 910 | 693–963 |
| It also has the inode's slot, so no bucket of the inode is read | 1,640 | 1,547–2,176 | 920 | 874–1,256 |

I had expected the third row to save a whole miss. The benchmark creates a name and its inode together, so their
records are adjacent, and the hardware probably fetches both. In a pool that has turned over they are not adjacent,
so a lookup there may cost one miss more than this benchmark shows.

The full comparison afterwards had ratios of 1.9, 3.0 and 3.4 for a lookup, and 1.2, 1.9 and 2.3 for a miss. In
its last two rounds every operation of the small pool was about 1.4 times faster than in the first, and those of
the large pool were not. The two pools are measured a minute apart, so the ratio includes the machine's changes.

## Decision

The last two rows are [inode-hint-in-name.patch](inode-hint-in-name.patch), on commit c8da86d. They make the
small pool faster too (about 0.8 µs), so the ratio stays at 2. They gain 0.4 µs of a hit that takes over 100 µs
through a mount, save a remote host no round trip as built, and take 8 bytes from every name. So they were not kept.

The remaining bottleneck is the chain. Reaching 1.5 needs at most two loads, so the inode's attributes would have to
be in the name record. Then a write must find and rewrite each name of the file, and a hard link has no single record.
