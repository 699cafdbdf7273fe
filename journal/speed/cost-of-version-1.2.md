# What the fixes of version 1.2 cost

The main job is about a tenth slower, which is near the noise, and overwriting a file through a server takes twice as long. A warm Go build through go-cache takes about a fifth longer, since each output is hashed and each entry is requested.

b65b642 and 6fb476b ran alternately, three times each, on an otherwise idle machine with 32 cores. The first rows are operations per second of
`poolfs bench --duration 3s` on the 8 hosts of `poolfs cluster up`, over `/dev/fuse`. The last are `bench/go-build.sh`, relative to tmpfs.

| | 1.1.0 | 6fb476b |
|---|---|---|
| Mapped, mount | 18,941, 17,677, 14,269 | 18,176, 20,866, 17,209 |
| Mapped, HTTP | 34,412, 34,652, 31,626 | 35,912, 37,628, 35,017 |
| One server, mount | 5,171, 4,792, 4,627 | 5,050, 5,476, 5,312 |
| One server, HTTP | 14,954, 12,958, 12,991 | 15,699, 15,996, 15,785 |
| Three replicated members, mount | 3,379, 3,007, 3,111 | 3,328, 3,552, 3,361 |
| Three replicated members, HTTP | 9,344, 6,939, 9,075 | 9,207, 9,695, 9,356 |
| go-cache with local copies | 1.16, 1.09, 1.14 | 1.41, 1.32, 1.41 |
| go-cache without | 1.36, 1.30, 1.36 | 1.65, 1.61, 1.59 |

An earlier series against 0c57678 had overlapping ranges in each of the first six rows too.

Later fixes made a removal write the change time, and added work to most requests of a mount. 0e80aec and 18e22a3 ran in the same way, with `--sizes small`.
A race is `--mix race=1,hit=4` through the mounts. The ranges overlap in each row.

| | 0e80aec | 18e22a3 |
|---|---|---|
| Mapped, mount | 22,380, 24,411, 22,840 | 22,962, 24,731, 22,378 |
| Mapped, race | 16,646, 15,801, 15,712 | 13,523, 16,654, 15,311 |
| Mapped, HTTP | 48,912, 49,588, 47,798 | 48,461, 48,431, 48,740 |
| One server, mount | 5,748, 5,899, 5,483 | 5,601, 5,580, 5,442 |
| One server, race | 3,999, 4,192, 3,875 | 4,075, 4,012, 3,835 |
| One server, HTTP | 24,976, 26,663, 23,990 | 24,855, 25,347, 24,034 |

b65b642 and 6aac1e6 ran in the same way. The machine slowed down during the third pair. An overwrite is `open(O_TRUNC)`, a write of 3 kB and `close`, 1,000 times by one process. The mapping stores 64 MiB and syncs them.

| | 1.1.0 | 6aac1e6 |
|---|---|---|
| Mapped, mount | 24,014, 25,593, 20,682 | 22,585, 22,844, 17,485 |
| Mapped, HTTP | 48,134, 51,051, 47,365 | 49,785, 47,212, 41,387 |
| One server, mount | 5,722, 6,216, 5,233 | 5,768, 5,505, 4,686 |
| One server, HTTP | 24,699, 26,040, 23,633 | 24,522, 22,240, 20,351 |
| Three replicated members, mount | 3,577, 3,553, 3,445 | 3,579, 3,336, 2,554 |
| Three replicated members, HTTP | 14,048, 14,212, 12,530 | 13,233, 11,947, 9,274 |
| An overwrite in µs: mapped | 172, 174, 181 | 233, 196, 287 |
| One server | 427, 436, 544 | 805, 876, 1,174 |
| Replicated | 1,073, 1,040, 1,596 | 2,217, 2,614, 4,369 |
| The mapping in ms: mapped | 376, 338, 390 | 368, 387, 490 |
| One server | 459, 453, 542 | 478, 487, 648 |
| Replicated | 913, 799, 1,220 | 902, 1,042, 1,543 |

The ranges of the main job overlap, but the later commit was slower in 15 of its 18 pairs, by 11% at the median. Overwriting an existing file through a server takes twice as long, probably since the truncation is a request of its own.

b65b642 and c43e509 ran in the same way. The transfers have 100,000 files of 8 KiB on a mapped pool. Eviction is `poolfs_library_bench eviction-scale --files 1000000`, and the compile `bench/compare_run.py POOLFS toolchain`.

| | 1.1.0 | c43e509 |
|---|---|---|
| Mapped, mount | 21,458, 24,499, 21,912 | 22,739, 20,645, 24,118 |
| One server, mount | 5,759, 5,354, 5,468 | 5,460, 5,104, 5,517 |
| `export` in s | 2.9, 2.6, 2.4 | 2.9, 3.4, 2.8 |
| `import` in s | 1.2, 1.6, 1.2 | 1.1, 1.7, 1.3 |
| Setting the budget, in s | 1.4, 1.3, 1.4 | 1.3, 1.3, 1.3 |
| Evicting 8%, in s | 1.0, 0.9, 1.3 | 1.0, 1.0, 1.6 |
| A compile on the mount, in ms | 272, 259, 312 | 338, 257, 318 |
| The same under `poolfs run` | 96, 101, 104 | 186, 143, 191 |

Only the last row's ranges are apart: `poolfs run` now leaves the reads to the mount, and so saves about 45% of that compile instead of 65%.

**Not measured.** Runs of 3 s understate the commit that an HTTP hit now waits for, once a second for each object. Nor do they cover sealed files, which have one more request for each close
and a checksum for each read; the additional commits for writing an executable; or a replica's start.

The checks for moved directories and racing renames have no visible cost. b8b171a and 13f93d5 ran alternately, three times each, with `poolfs bench --duration 3s --sizes small` on 8 hosts.
The median host's p99 latency was 860 to 909 µs against 885 to 950 µs on a mapped pool, and 3,473 to 3,736 µs against 3,506 to 3,670 µs on one server.
