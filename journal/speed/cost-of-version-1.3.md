# What the changes of version 1.3 cost

On a mapped pool, the main job is 3% slower over HTTP, and 5% at the median of overlapping ranges through mounts. Two copies over HTTP are 18% faster, although a primary now verifies the pages that it uses. The other rows are level.

19255a7 and fc190b7d ran alternately, three times each, on an idle machine with 32 cores. Cells are operations per second of `poolfs bench --duration 3s --sizes small` on the 8 hosts of
`poolfs cluster up`. Mounts use `/dev/fuse` and one client each. HTTP has four clients for each host and a budget of 200 MiB, so the hosts evict. No run had an error.

| | 19255a7 | fc190b7d |
|---|---|---|
| Mapped, mount | 25,423, 25,379, 23,557 | 26,372, 22,922, 26,017 |
| Mapped, HTTP | 454,383, 435,826, 422,769 | 431,549, 397,790, 438,217 |
| One server, mount | 6,319, 6,097, 5,829 | 6,206, 5,763, 6,168 |
| One server, HTTP | 79,614, 78,445, 79,992 | 80,847, 78,103, 80,891 |
| Three replicated members, mount | 3,917, 3,766, 3,672 | 3,853, 3,534, 3,853 |
| Three replicated members, HTTP | 27,806, 24,428, 28,370 | 31,203, 29,952, 30,637 |
| Mapped, HTTP: p99 of a store in µs | 238, 270, 266 | 270, 295, 299 |
| `./dev build` without a compiler cache, in s, one run | 99 | 75 |

The p99 of a store on the mapped pool is about a tenth higher. The first build also installed the packages, so the last row overstates the gain of the compiled driver.
All changes were timed together, so the gain in the replicated row is not attributed to one of them.

b4ad618d, which has the later fixes too, ran in the same way:

| | 19255a7 | b4ad618d |
|---|---|---|
| Mapped, mount | 27,349, 26,890, 25,455 | 25,007, 25,610, 26,207 |
| Mapped, HTTP | 443,971, 434,566, 438,509 | 426,516, 430,255, 422,217 |
| One server, mount | 6,061, 6,077, 5,942 | 6,054, 6,138, 6,236 |
| One server, HTTP | 79,220, 80,553, 78,198 | 79,420, 78,060, 77,348 |
| Three replicated members, mount | 3,802, 3,734, 3,749 | 3,820, 3,769, 3,889 |
| Three replicated members, HTTP | 26,133, 26,705, 26,058 | 30,778, 30,784, 31,372 |

The cause of the 3% was not isolated. The candidates are the indirect call of the compiled driver, `CacheStore`, and the `ETag` of each response.

## With partitions, gRPC, tokens and the new listener

8 hosts, small objects, a budget of 256 MiB, three alternating runs of 3 s on a quiet machine. The figures are thousands of operations/s, and no pool is partitioned.

| | Clients of each host | 19255a7 | eb3161a0 |
|---|--:|--:|--:|
| Mapped, mount | 4 | 36.3 to 42.5 | 38.5 to 42.9 |
| Mapped, HTTP | 4 | 384 to 399 | 395 to 422 |
| | 16 | 325 to 354 | 345 to 377 |
| One server, mount | 4 | 15.8 to 16.3 | 14.9 to 19.5 |
| One server, HTTP | 4 | 69 to 73 | 74 to 88 |
| | 16 | 65 to 67 | 77 to 80 |
| Three replicated members, mount | 4 | 7.3 to 8.7 | 9.0 to 10.6 |
| Three replicated members, HTTP | 4 | 24.9 to 26.2 | 33.0 to 35.6 |
| | 16 | 28.7 to 30.4 | 32.9 to 36.3 |

An earlier run of this comparison, at 485d47f3, had only 168 to 173 in the second row. The listener's own measurements, of CPU time on a loaded machine, had shown a gain.
One epoll instance woke arbitrary threads on other CPUs, which only an idle machine reveals. Since 9a9ebafa, a busy connection has its own thread.

## With partitions as the default

The same method, with a pool of 4 GiB. 19255a7 stripes its four servers, and 8f0eba0f partitions them. Latencies are the p99 of a publish and of a hit in ms, through mounts at 4,000 operations/s.

| | Clients of each host | 19255a7 | 8f0eba0f |
|---|--:|--:|--:|
| Mapped, mount | 4 | 45.1 to 45.7 | 45.3 to 46.0 |
| Mapped, HTTP | 4; 16 | 432 to 451; 355 to 381 | 444 to 464; 384 to 411 |
| One server, mount | 4 | 19.5 to 20.0 | 19.5 to 20.2 |
| One server, HTTP | 4; 16 | 79 to 81; 84 | 91 to 92; 97 to 100 |
| Four servers, mount | 4 | 18.6 to 19.2 | 18.6 to 19.0 |
| Its latencies | | 3.7 to 3.9; 2.1 | 3.7 to 4.1; 2.3 to 2.4 |
| Four servers, HTTP | 4; 16 | 72 to 73; 78 to 79 | 118 to 121; 117 to 121 |
| Two copies, mount | 4 | 9.2 to 9.3 | 10.0 to 10.8 |
| Its latencies | | 6.8 to 7.9; 3.7 to 4.0 | 5.9 to 6.8; 3.5 to 3.8 |
| Two copies, HTTP | 4; 16 | 27; 33 to 34 | 37 to 39; 56 to 57 |

The mounts rename between partitions in three of four publishes. Their p99 is at most the earlier one with two copies, and 4% and 9% higher at the median with one.
A rename between partitions still waits for its cleanup, which is one of about 14 round trips of such a publish. I did not move that to the background.
A thread for it would race the caller's next request, which then meets the write intents and pays more than it saved. It needs a connection that can send a batch without waiting for its reply.

## The final code

`bench/compare` ran its default cases at 21cce4b7, after growth, the record headroom and the fixes for overload. [Performance](../../docs/reference/performance.md) has the figures. These are the ratios of the rates to 19255a7 in the same round:

| | At 30b2d307, median | At 21cce4b7 |
|---|--:|--:|
| Mapped, mount | 0.97 | 1.01, 1.06, 0.99 |
| Mapped, HTTP | 0.92 | 0.93, 0.91, 0.93 |
| One server, mount | 1.00 | 1.05, 1.03, 0.97 |
| One server, HTTP | 1.04 | 1.09, 1.04, 1.02 |
| Two copies, mount | 0.95 | 0.86, 0.89, 0.79 |
| Two copies, HTTP | 1.21 | 1.17, 1.42, 1.20 |
| The same, saturated | 1.38 | 1.19, 1.75, 0.96 |
| The same, a build's p99, where lower is better | 1.2 | 1.20, 1.15, 1.53 |

The second machine was noisier: nginx had 26,000 operations/s, against 36,300. I suspected that the mount with two copies had become slower.
But in four alternating runs on one machine, 21cce4b7 had 0.99 of the rate of 30b2d307 there (2,406 to 2,496 against 2,355 to 2,746), and 0.95 over HTTP, also within the earlier commit's range.
The changes between the two commits were not timed one by one.

On a third, quiet machine, the mapped mount had 0.94, 0.99 and 0.89 of the rate of cbeb12d, and 0.94, 0.92 and 0.92 with io_uring. Over TCP it had 1.04, 1.04 and 1.19.
Since 19255a7 is level with this code, its 0.73 of cbeb12d does not hold on this machine. So the higher ratio is no gain of this version.
