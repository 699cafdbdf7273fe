# Reservations of a host that rarely writes to each partition

## Problem

With 1,000 hosts and 32 partitions, at 10,000 operations/s, the median hit took 7.5 ms and the median publish 37 ms: about five round trips instead of one.
One host's reclaimer thread sent 41 requests a second, while the host served 10 operations.

The reservations were tuned for a worker that commits hundreds of times a second in one place. Here a worker commits in each partition every few seconds.

- A refill took 8 blocks, 8 records, 5 lines or 1 page: 1/32 of the heap, divided among 7,680 workers. The size grew only with the allocations of the last 100 ms, which were never more than one publish.
- Each heap was refilled by itself, in two round trips. So a worker's first publish in a partition took eight more.
- A worker that was idle for one second returned its reservations in all partitions. Every worker but the first is idle that often, so it was always cold.

## Changes

| Change | Rule |
|---|---|
| The size follows the allocations of one period, which has 100 ms for each partition | A pool with one partition behaves as before |
| One transaction refills every heap that is below half of its size | Only in a partitioned pool |
| An idle worker keeps its reservations for half a second for each partition | 1 s up to three partitions, and 32 s with 64 |

I rejected giving every worker the maximum size at once. Three busy workers on each of 1,000 hosts would hold 7% of a 5 TB pool. A size that follows the rate holds about 25 s of the farm's writes, which is 1%.

## Result

Four gateways at 200 operations/s each, with 32 partitions and the same space for each worker as on the farm, on a loaded machine. One host's counters, one run each:

| | Batches/s | Commits/s |
|---|--:|--:|
| Before | 448 | 148 |
| After | 386 | 128 |

The three changes were not measured separately. Loopback hides the cold workers, since one worker suffices there. [With 1,000 hosts](partitions-on-machines.md), the median publish went from five times a hit to twice, in two runs on different machines.
