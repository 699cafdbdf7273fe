# The cost of a batch on a replica

## Problem

A member with two copies reached half the throughput of one copy, and did not scale with cores. The target is 0.8.
The suspect was `ReplicaDriver::mutex_`, under which both replicas did most of their work.

## Method

Member 0's batches were recorded under the main job's HTTP mix on a full cache: 68 operations for each batch, and a quarter of the batches write.
48 connections replayed them against servers with 3 threads. A temporary patch summed the time for which the mutex was held.
**The machine had a load average above its 32 cores.** The rates varied up to threefold between equal runs, and CPU times by a third.

## Changes

Times are µs for each batch, from alternating runs.

| | Primary: mutex held | Primary: user time | Backup: mutex held | Unreplicated server: user time |
|---|---|---|---|---|
| Before | 5.8, 5.8, 6.1 | 24.1, 26.3, 26.4 | 5.3, 5.6, 5.4 | |
| Shorter critical sections | 3.6, 4.0, 5.1 | 23.4, 24.1, 29.3 | 4.6, 5.2, 6.6 | 6.3, 6.1, 6.6 |
| And the codec | 3.3, 3.9, 3.9 | 21.1, 21.0, 20.7 | 4.5, 4.7, 5.1 | 5.2, 4.9, 5.4 |

In the third round, the load average rose from 109 to 185. The primary also takes 11 µs in the kernel, and an unreplicated server 6.
The codec takes 18% off the user time of an unreplicated server. Its gain for hosts was not measured.

The shorter critical sections are these:

- The written regions are listed and sorted before the lock. A batch that only reads no longer passes over its operations three times under it.
- A read needs no query of the `WriteTracker` while every write is acknowledged.
- The log's thread is woken after the unlock. It used to be a system call under the mutex, for a thread that then blocked on that mutex.
- A backup answers a host's query from one atomic, so a read no longer waits while the backup applies the log.

The codec's change inlines the reader's bounds checks, and lets the writer reserve a batch's maximum size once.
A prototype had a second, unchecked decoder beside the first. Inlining keeps one decoder, with all of its errors.

## Tried, and not kept

| Change | Result |
|---|---|
| Spinning for the mutex ([patch](replica-mutex-spin.patch)) | No difference beyond the noise: 16.3, 14.1 and 23.8 µs of user time with it, and 17.5, 13.3 and 13.7 without. It needs an idle machine to be judged |
| Verifying only the 512 bytes around a read, against cached partial sums ([patch](replica-segment-sums.patch)) | With real hosts, verification fell from 22.4, 21.7 and 22.4% of the server's samples to 17.5, 18.2 and 18.2%. The guess was a fall to a third, but each write invalidates its page's partial sums, and the bookkeeping takes half of the gain. That is not worth 16 MiB for each replica and a later discovery of damage |

## What remains

The target is missed. The mutex now allows about 270,000 batches a second instead of 170,000, so CPU time is the limit: a primary takes about three times
that of an unreplicated server, and two copies had 0.33 to 0.42 of its rate. A ratio of 0.8 on equal cores would allow 1.25 times.

| Share of the primary's samples, before these changes | Cause |
|---|---|
| 30% | Page verification, outside the mutex. Each word that a batch touches costs the hash of 4 KiB, at 5 to 10 GB/s |
| 11% | Wake-ups and context switches, as for the log's two threads |
| 3% | The `WriteTracker` |

Verification alone costs about as much as a whole unreplicated batch. Reaching the target needs fewer pages for each batch, or a check
that is stored with each word, which is a change of the format.
