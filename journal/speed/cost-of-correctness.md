# What the corrections cost the main job

Together they cost 6% of the throughput over io_uring, 8% through a memory server and 11% over `/dev/fuse`, and a third with
`--allow-other`. Without that option none adds a request or a round trip: bc2c8dd and e0917c4 both take 14, 8 and 3 FUSE requests
for a publish, a hit and a miss, and 14, 7 and 3 round trips.

## Instructions

Timing cannot resolve a correction that costs 1%, so callgrind counted the daemon's instructions below its dispatcher: a mapped pool,
`/dev/fuse`, and 1,000 operations of each kind on 30,000 bytes, two directories deep. Version 1.0 takes 110,800 for a publish, 57,900 for a
hit and 14,900 for a miss. Of the first two, 30,000 are the copy, which callgrind counts by the byte. Commits that add nothing to these
calls differ by up to 700, 200 and 300, because the hash seed and the inlining vary.

A row is the difference between its commit and the one measured before it. Rows with a star shared their commit with others.
They give the cost of their functions in the profile of e0917c4, which includes some work that version 1.0 did elsewhere.
"None" means that the profiles of all three operations lack the named code.

| Wrong result | Commit | Publish | Hit | Miss | What the main job executes |
|---|---|---|---|---|---|
| Two hosts map a file for writing | cad2f56* | 80 | 60 | 0 | A count of each file's handles. None of `writable_mapping.cc` |
| A mapped store on a full pool; `fallocate` | 4234727* | 50 | 0 | 0 | A write tests for reserved blocks. None of `reserved_blocks.cc` |
| Write-back undoes a write or an mtime | cad2f56* | 0 | 30 | 0 | A touch tests for a mapping. None of `mapped_stores.cc` |
| A truncation to a stale size; a false end of file | cad2f56* | 660 | 350 | 60 | One record of the size in each reply serves both, with a clock read for each request. None of `page_invalidator.cc` |
| Appends and offsets at a stale size | cad2f56*, 900e8c7 | 760 | 150 | 0 | The ordering of writes, and the check of the file position |
| Inode numbers above 2³² | 313ea99 | 350 | 250 | 90 | The serial number in each name and reply |
| A file handle opens another file | cad2f56* | 1,250 | 600 | 60 | The table of node IDs |
| Hard links are two kernel inodes | cad2f56* | 1,090 | 470 | 310 | That table, and the test for a rename whose names have become one inode |
| Moved directories; `flock` on a directory | cad2f56* | 3,620 | 1,180 | 1,140 | Each lookup updates the tree of directories. No directory lock |
| A handled signal fails a call | cad2f56* | 290 | 170 | 60 | 21 instructions for each request in the dispatcher |
| A lock outlives `close` | cad2f56* | 110 | 110 | 0 | FLUSH tests for locks |
| Control requests without permission | 530641f | 0 | 0 | 0 | None of `control_requests.cc`. The server checks a local user once for each connection |
| `protected_*` settings; a failed lookup detaches mounts | cad2f56* | 4,100 | 1,860 | 1,160 | One record of each thread's latest lookups serves both, and the two rows on links and moves. See also `--allow-other` below |
| An older copy of the pool; `mkfs` under a paused host | 3862891 | 1,740 | 690 | 350 | One check before each batch serves both: a load of the mark, and one of the hash seed |
| A live copy restored over the same inode | 326d657 | 1,050 | 690 | 280 | A read of the coarse clock before each batch |
| A damaged host record | 3862891* | 110 | 0 | 0 | The check code of each reservation word |
| Skewed clocks | 35fec3d | 750 | 500 | 80 | The pool's clock in place of the host's |
| Reads do not count as use | cdac63d | 1,080 | 2,550 | 10 | A pending access for each open, and its check at `close` |
| Empty directories exhaust the listing pages | 530641f | 0 | 0 | 0 | None: only `prune`, `statfs` and a default changed |
| `stat --cached=always` shows 1970 | 4234727 | 5,540 | 2,190 | 1,370 | Each successful lookup loads the times, for 690 instructions |
| A program is overwritten while it runs on another host | ac93fbe* | 0 | 20 | 0 | A test of the result of `open` and of a touch |
| Another host's size 0 after a truncating open | af5b74b | 330 | 80 | 0 | Within the variation |
| A direct read into a mapping loses its data | 774be69 | 710 | -200 | 20 | Within the variation |
| `copy_file_range` undoes a mapped store | 2ba38a2, with 879dc65 | 80 | -10 | 30 | Within the variation |

From bc2c8dd to e0917c4 the sums are 19,600, 11,700 and 4,700. The most expensive correction is the least important one: the times in
a lookup.

## Throughput

`poolfs bench --duration 2s` on 8 mounts of a 2 GiB pool, without pins, on an otherwise idle 32-core AMD EPYC virtual machine with
Linux 6.18. Thousands of operations per second without evictions: the median and range of four rounds, each in a new random order.
Each row includes those above it.

| Change | Commit | Mapped, io_uring | Its daemon CPU, µs per operation | Mapped, `/dev/fuse` | TCP, io_uring |
|---|---|---|---|---|---|
| Version 1.0 | bc2c8dd | 43.8 (43.2–44.7) | 115 | 20.5 (19.2–20.9) | 5.80 (5.63–5.88) |
| Serial numbers | 313ea99 | 43.3 (38.1–46.0) | 116 | 20.2 (18.2–21.3) | 5.67 (5.55–5.78) |
| Pool time | 35fec3d | 43.9 (40.7–47.0) | 115 | 20.0 (19.1–21.1) | 5.70 (5.64–5.86) |
| Pool identity, `mkfs` on a device, damaged host records | 3862891 | 43.2 (42.3–44.2) | 117 | 19.8 (19.5–20.8) | 5.42 (5.15–5.71) |
| Access and last-use times | cdac63d | 43.0 (42.2–44.2) | 118 | 20.1 (19.8–20.8) | 5.80 (5.38–5.87) |
| Empty directories, guarded control requests | 530641f | 43.6 (43.3–45.5) | 116 | 20.5 (18.8–21.3) | 5.51 (5.34–5.57) |
| Reserved blocks, times in a lookup | 4234727 | 43.8 (41.8–45.1) | 116 | 20.2 (18.9–21.7) | 5.55 (5.41–6.05) |
| The kernel's inodes, sizes, pages and paths | cad2f56 | 42.1 (39.8–42.5) | 121 | 18.9 (18.1–19.4) | 5.48 (5.12–5.58) |
| Ordered asynchronous writes | 1284a6a | 41.2 (41.0–42.2) | 124 | 19.9 (19.4–21.0) | 5.55 (5.32–5.69) |
| Pinned pages, running programs | ac93fbe | 41.1 (38.5–43.7) | 124 | 19.7 (18.4–20.9) | 5.62 (5.28–5.73) |
| Later races of the cached size | e0917c4 | 41.2 (38.6–43.9) | 124 | 18.2 (17.7–19.5) | 5.33 (5.20–5.73) |

The one step that shows in both mapped columns is cad2f56, which also has half of the added instructions. Through a server, no step
exceeds the spread. An earlier run of three rounds up to 1284a6a had found 2%, and called it noise.

The later corrections landed between other changes, so each is compared with its predecessor, in three rounds on another such machine.
Only the last pair's TCP ranges are disjoint, and the later commit is the faster one.

| Change | Commits | Mapped, io_uring: before | After | TCP, io_uring: before | After |
|---|---|---|---|---|---|
| Size 0 after a truncating open | e8e2510, af5b74b | 37.7–41.3 | 37.3–42.5 | 5.42–5.63 | 5.62–5.90 |
| Restored live copies | af5b74b, 326d657 | 37.3–42.5 | 39.4–42.0 | 5.62–5.90 | 5.45–6.09 |
| A direct read into a mapping | eff9e87, 774be69 | 36.5–41.5 | 36.6–43.2 | 5.90–6.18 | 5.74–6.30 |
| `copy_file_range` and page faults | ab05078, 879dc65 | 39.7–43.9 | 39.6–42.8 | 5.560–5.826 | 5.828–5.948 |

## `--allow-other`

With `--allow-other`, the kernel now checks permissions:

| `--allow-other` | Mapped, io_uring | Mapped, `/dev/fuse` | TCP, io_uring |
|---|---|---|---|
| bc2c8dd | 41,900–46,500 | 17,900–19,400 | 4,710–5,190 |
| 1284a6a | 27,900–31,700 | 12,100–13,200 | 3,200–3,620 |

That is a third, for one GETATTR in each check. [The alternatives](../mount/fuse-permissions.md) were not safe.
