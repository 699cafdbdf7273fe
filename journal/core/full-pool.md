# Writes to a full pool

## Problem

The [fault test on separate machines](../testing/black-box-fault-test.md) found writes of 0.7 to 1.5 s while one host kept
the data heap full. `poolfs_library_bench full` reproduces that on one machine: eight remote hosts with a round
trip of 2.5 ms, one appender and 24 publishers. It counts the round trips of each write.

An operation that got ENOSPC freed every orphan, returned all of the host's reservations to the bitmaps, and
ran again, up to eight times. So it raced every other host for the space that it had just freed, and often
lost. An empty temporary file counted as progress, and each refused publish leaves one.

## Attempts

Round trips, as the range of three runs of 20 s. Each row includes the rows above it.

| | Accepted p50 | p99 | Refused p50 | p99 | Maximum |
|---|---|---|---|---|---|
| Before | 9–10 | 114–125 | 37–38 | 150–165 | 194–239 |
| A group's records are copied in one batch | 9–10 | 92–107 | 35–36 | 133–136 | 190–214 |
| A nearly full heap is not probed | 5–6 | 82–87 | 26–28 | 98–114 | 159–162 |
| The operation keeps its worker, frees into it in steps, and returns only the scarce heap | 10–14 | 35–37 | 23 | 40–43 | 51–65 |
| A refill is requested without validating the read set | 10–11 | 31–32 | 20 | 37–38 | 48–53 |

I had expected the first two to suffice, since they are most of one round. The tail came from the number of
rounds. The median accepted write is slower than in the third row; in exchange 20% more writes were accepted.

The steps also bound the work. A write that follows the removal of a 200 MB file frees 16 MiB of it, in 17
round trips, and one that finds 2,400 orphans frees 96, in 31.

## The size of a step

I chose 8 orphans for the first step, and the exhaustion tests failed: content filled only 94% of the pool.
Space that is reused file by file is fragmented, and a file in more than 8 pieces needs a block for its
extents. Space that is freed in bulk merges first.

| Orphans in the first step | Lowest fill, mapped | Remote | Refused p99, round trips |
|---|---|---|---|
| 8 | 94.0% | 95.1% | |
| 24 | 94.5% | 95.9% | 37–41 |
| 48 | 95.7% | 96.3% | 36–38 |
| 96 (chosen) | 96.8% | 96.1% | 35–39 |
| 256 | 96.9% | 96.1% | 37–39 |

## The background reclaimer's reservation

The background reclaimer now gets orphans that the refused operation used to take. It kept what its last
transaction had freed, up to 16 MiB, until its worker had been idle for a second. It now returns that at once.
A transaction also stops at 1/256 of the heap. That limit is by argument: 32 runs of the mount's exhaustion
test passed without it too.

## What a review found

| Defect of the first version | Fix |
|---|---|
| Hosts that raced to free one large file gave up after five lost races, and reported ENOSPC | A file that another reclaimer has partly freed stays a candidate |
| A nearly full heap was scanned from its start at each refill. The benchmark's bitmap is too small to show that | The scan starts at the cursor |
| A heap that only the last attempt found exhausted was not searched | The search repeats for it |
| One damaged orphan failed a write for which the others had freed enough | Its error only replaces ENOSPC |

The first fix reads the record of every slot that has changed since the scan. The periodic sweep shares that code,
and nearly all of its candidates have changed. I first blamed the lower figures on another machine, but
alternating runs showed a regression. The sweep now drops changed candidates with one batch of loads.

| Million publishes/s, three alternating runs | 32 hosts | 256 hosts |
|---|---|---|
| Before this work | 2.11, 2.19, 2.08 | 1.97, 2.00, 1.95 |
| With the regression | 1.98, 2.01, 1.96 | 1.69, 1.65, 1.70 |
| Before this work, second series | 1.95, 2.05, 2.08 | 1.84, 1.88, 1.96 |
| Fixed | 1.95, 2.05, 1.98 | 1.84, 1.84, 1.82 |

## Through mounts on one machine

One run of each `exhaust-*` scenario before the change and one after, not alternated. The publish p99 of remote
hosts fell from 33 to 16 ms for data and from 25 to 13 ms for listings, and stayed within 16% for the others.
That of mapped hosts rose from 1.2–1.6 ms to 1.3–2.7 ms. This machine's noise is as large, so a cost to mapped
hosts is neither shown nor excluded.

## Not built

A write larger than a reservation still passes its space through the bitmaps, since a reservation has too few
words for 256 scattered blocks. Searches also hold writers, so a host's other changes can wait for one.

Moving units directly between two workers of a host would save about 4 round trips of an accepted write. Each
worker caches its reservation words and trusts that cache for plain stores, so a second writer of those words
is a risk to R7 for a small gain on a pool that should have been pruned.
