# A full partition beside empty ones

## Problem

`exhaust-records` on three partitions failed in 2% of its runs with an ENOSPC below 7/8 of the records. [Two changes by guess](directory-overflow.md#the-fault-test-still-failed-now-and-then) had not helped,
and pass or fail was too coarse a measure to show that. Two temporary probes found the causes in minutes:

- Each failed search for space printed the free records, the removal logs and the reservations of every partition.
- The checker printed each run's *margin*: the fewest files at any ENOSPC, less the required count. Forty runs then give a distribution, even if all pass.

## Removals can free only some partitions

A typical failure had 258, 0 and 273 free records, and no removal log or reservation in the full partition. The test fills the pool, and then removes its oldest quarter.
The oldest files are where the directories began, so one partition can stay full of live entries. A rename there needs one record before it frees one, and a directory of up to 16 names cannot overflow.
No search can help that, so my guess of a race between reservations was wrong. A user who removes one old directory from a full pool is in the same state.

| Option | Verdict |
|---|---|
| Spread entries evenly from the start | Passes this test by luck, and splits every small directory |
| Give a replaced record the emergency priority | Helps changes of a file, but no new name |
| Move names out of the full partition | A mover, for a state that lasts until the next removal |
| New inodes leave 1/32 of each partition's records free | **Chosen.** Inodes can be anywhere, and nearly all growth starts with one. The data heap has the same rule for reserved blocks |

The headroom alone moved the failure. All partitions now ended alike, but the workers' reservations held another 300 of the 5,376 records. So a refill takes a quarter of the usual batch once 3/32 or less of a partition's records are free.

| Variant, on a machine with a load of 100 to 400 | Failed runs | Margin, in files of 2,352 |
|---|--:|--:|
| Before, with the probe's delay | 9 of 60 | from -174 |
| Headroom | 2 of 72 | -6 to 76 |
| And smaller batches | 0 of 180 | 96 to 141 |

The cost is 3% of a partitioned pool's records. Eviction keeps a tenth free, so a cache does not reach the headroom.

## Reservations held most listing pages

The margins of the other scenarios showed the same kind of failure before CI did. `exhaust-listings` has 64 pages in each partition and 48 workers, and each worker kept up to three freed pages: 45 to 48 of the 64.
A worker now keeps no spare unit of a heap that has fewer than two for each worker. Default pools have no such heap, unless `--max-hosts` is near its limit for their size.

| `exhaust-listings` | Failed runs | Margin, in files of 168 |
|---|--:|--:|
| Before | 1 of 56 | -21 to 1,466 |
| After | 0 of 46 | from 1,454 |

Each of the other 19 exhaustion scenarios kept a margin of at least 6% in six runs. Only the fault test covers the pages. `SmallDirectoryGainsNamesAfterFilesHaveTakenAllRecords` fails without the headroom.
