# A load in the shape of real builds

## Problem

The mix of `poolfs bench` has independent arrivals and independent objects. Real builds start together after a commit, miss the same keys, race to upload them,
and read blobs that an action result names. Users feel the time of a whole build, which no quantile of single requests gives. The mix also never reaches
the listener's digest check, or its check of an action result's blobs.

## Options

| Question | Options | Choice |
|---|---|---|
| Where | A further pattern of the mix; a load of its own under `--builds` | Its own. The mix's clients choose each operation independently, and its reports have no unit above the operation |
| Compile time | A sleep for each miss; none | None, with a build's uploads after its lookups. A sleep would dominate the figure. Uploading at once would let the first host turn the others' misses into hits, so that a faster cache had less work |
| Sizes | Random; a low-discrepancy sequence, fixed for each output | The sequence. The largest 0.1% of the blobs have a quarter of the bytes, so 1,600 random sizes give a different project in each run |
| Verification | SHA-256 of each download; the self-describing content of the mix | The latter, which runs at memory speed. SHA-256 is computed only between commits, outside the measured time |
| The largest object | 1 GB; 35 MB | 35 MB. One object of 1 GB would be the whole time of its build |

The measured shares of the requests are 31% action hits, 1.8% misses, 62% blob reads and 5.5% uploads. Those were the aim: a third, 94% of them hits, and a twentieth.
A real gRPC client also calls `FindMissingBlobs` before it uploads, which this load does not.

## First figures

Two hosts in a closed loop for 3 s, one run each, on a machine with a load average of 50 to 140. So only the CPU times mean much. They are user + kernel µs for each request.
nginx 1.22 has two workers on tmpfs, and checks neither digests nor action results. "Later" is the commit before this load.

| | Requests/s | A build's p50, p99 in ms | Hosts | Server |
|---|--:|--:|--:|--:|
| nginx | 52,900 | 20, 57 | 3.9 + 18.9 | |
| Mapped, 19255a7 | 65,600 | 14, 42 | 31.0 + 12.8 | |
| Mapped, later | 60,700 | 17, 40 | 32.4 + 20.1 | |
| One server, 19255a7 | 34,300 | 32, 61 | 69.3 + 35.6 | 15.0 + 15.0 |
| One server, later | 35,300 | 30, 60 | 66.6 + 39.5 | 13.5 + 17.1 |
| The same over gRPC | 10,700 | 109, 157 | 183.1 + 56.8 | 20.8 + 22.7 |

Four hosts with three members and two copies then ran at `--rate 11000` for 4 s, alternating, with a load average of about 100. Each run has 72 builds, so its p99 is the slowest build.

| A build's p50, p99 in ms | First run | Second | Third |
|---|---|---|---|
| nginx, four workers | 29, 73 | 25, 67 | 26, 76 |
| 19255a7 | 71, 126 | 48, 84 | 57, 94 |
| 05cf114a | 53, 100 | 49, 88 | 48, 93 |

The target is a p99 of 1.5 times nginx's. These runs do not show that it holds: 19255a7 is about as close here, where a larger load on an idle machine had given 13 times.
