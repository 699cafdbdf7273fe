# More than 8 writers and 32 readers

## Problem

A call occupies a worker for all its round trips. At 4 ms a host therefore made at most 1,800 writes and 7,300 reads
a second, and 40 slow calls blocked its mount. Readers own nothing in the pool, and are now created on demand. A writer needs
a descriptor, a reservation and a retire ring, and a pool upgraded from format 1 cannot get more of those.

## Options

Only the last was built.

| option | why not |
|---|---|
| 63 workers for each record, the most that 14 bits allow for 256 hosts | No gain for upgraded pools. About 60 KB for each worker, eight times the loads for `df`, and an eighth of the reservation and ring |
| Join again in further records | A paused borrower would keep a new host out, or have to be fenced with its commits in flight. Each record needs a heartbeat and connections |
| All workers in one common set, returned when idle | Every burst after an idle period would pay for taking them over, and no host could rely on 8 |
| An owner word for three quarters of the workers | |

A loan needs no new incarnation, so revocation covers it. The word names a record, so its recoverer inherits the loans.
Reservations are sized by the pool's total worker count, so their bound of 1/32 of a heap is unchanged, though one host can
now come closer to it. A pool whose records are all in use lends nothing.

A protocol without a CAS at joining, in which borrower and joiner each store and then load the other's word, fails if the borrower dies
between its store and its load: its recoverer would take a worker that is in use.

## Figures

One mount behind `FaultProxy` with a delay of 4 ms, a pool of 1 GiB, one file for each writing thread. Three alternating runs of
each version, two over io_uring and one over `/dev/fuse`.

| calls per second | before | after | threads / 4 ms |
|---|---|---|---|
| `pwrite` of 4 KiB, 8 threads | 1,711 to 1,787 | 1,685 to 1,777 | 2,000 |
| 64 threads | 1,531 to 1,830 | 14,147 to 14,435 | 16,000 |
| 128 threads | 1,734 to 1,785 | 25,404 to 28,052 | 32,000 |
| `fstat`, 128 threads | 6,185 to 7,300 | 23,735 to 25,373 | 32,000 |

Unmounting with 128 writers takes 1.9 s in place of 0.3, since they are returned one after the other.

## A wrong guess: more writers cost nothing

The limit of 8 had also limited contention. 64 library threads that create files in one directory all change one lane (the
kernel serializes these calls for a mount). `RetryLimiter` now lets only 8 commits go on after their third conflict.

| creates per second (batches for each), one run | 8 writers, two runs | 64 writers | 64 writers, 8 retrying |
|---|---|---|---|
| one directory, 4 ms | 112, 113 (14) | 117 (90) | 108 (25) |
| one directory, 1 ms | 331, 280 (13) | 180 (85) | 291 (21) |
| 64 directories, 4 ms | 716, 676 (2.6) | 4,026 (3.0) | 4,200 (2.9) |

To gain in one directory too, a host would need several lanes there.
