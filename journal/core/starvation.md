# Operations that never ended

## Problem

A remote host needs a file to stay unchanged for at least a round trip. Beside an appender it retried for ever, and held a directory's
kernel lock meanwhile. A mapped host's 1 MiB copy lost in the same way to appends of a few microseconds.

## Reads

| Option | Verdict |
|---|---|
| Compare the extents afterwards | Unsound: a freed block returns to the same offset at once, since it goes to the writer's reservation |
| A count of overwrites in the inode | The record has no free bytes |
| An overwrite lists the access time word | A pending access time is void once that word changes, so it would be lost |
| An overwrite lists the inode's home guard (chosen) | Only insertions into that bucket change it otherwise |

A read uses the guard only after a conflict, so the usual read compares what it did before. The first version covered only data blocks,
and the test still announced: the extent nodes of a fragmented log were validated by the slot. Nodes off the rightmost path are now
covered too. Even that was not the cause. The announcement came from `close`, which stored the access time and now gives up first.

Covering those nodes was unsound at first. A write into a hole and the removal of the last leaf free such a node without unmapping a whole block,
and `ContentionTest` got EIO from its reused bytes. With extent nodes, every change but an append now lists the guard. A page fault also walked
the last leaf after its read, and now does so before. Random seeds had found none of these: the reader must lose once, and then pause before one access.

## Everything else

| Option | Verdict |
|---|---|
| The fast host runs the slow host's operation | Not built. Each operation would need a form in the pool, with its caller's identity and up to 1 MiB of data, and a read would need space for its result |
| A reserving mark in the contended word | The slow host cannot win that CAS either |
| An announcement in a separate word, for which competitors wait (chosen) | One mechanism in `run_transaction` for every operation. A commit loads one more cache line |

This is helping by standing aside, so the bound holds only while an attempt is shorter than the timeout. That is four times what the operation has
taken so far, and at most 0.27 s, which is also the most that a paused announcer can cost. `StarvationTest` allows 36 retries, beside a change every 100 µs.

## Announcing too early

The first version announced after 4 conflicts. On 48 machines (small files, 16 directories, closed loop), the p99 of a *miss* was then
hundreds of milliseconds. My first guess was the touches of hot files, which needed five round trips to merge into another touch.

| Alternating runs | Operations/s | Hit p50, ms | Miss p99 | Publish p99 |
|---|---|---|---|---|
| At first | 33,900, 35,800, 27,200 | 28, 27, 33 | 206, 170, 342 | 587, 625, 872 |
| A touch uses the times that its failed commit has seen | 31,400, 35,100, 36,000 | 25, 23, 24 | 407, 361, 340 | 1,091, 994, 889 |
| The same, in a second series | 30,000, 29,100 | 30, 28 | 336, 422 | 994, 1,158 |
| Announcing after 16 conflicts | 29,200, 35,300 | 37, 31 | 165, 134 | 552, 487 |

The faster touch only moved the queue. The tail came from renames that race for one name: among equals somebody wins each round
anyway, and an announcement adds two round trips during which all wait. With 16 the random simulations no longer reached an
announcement. So from the fourth conflict on, one in 16 now leads to one, and the sixteenth always does. That variant was not measured on the machines.

## Writes after a large truncation

Six remote hosts write 256 KiB at a time to a full pool, while a seventh frees a truncated file of about 55 MiB. Round trips of the slowest write
(`TruncationTest`; one run before, and five and four after):

| Extents of the file | Before | Every reclaimer takes its turn | And trims up to 32 leaves at once |
|---|---|---|---|
| 4 KiB | 688 | 188 to 302 | 68 to 75 |
| 64 KiB | 76 | 60 to 97 | 55 to 64 |
| 1 MiB | 37 | 48 to 59 | 41 to 54 |

I had suspected the race for bitmap words. The cause was that a reclaimer gave up when the slot had changed since its hazard scan, although
trimming needs no scan. Giving up was no conflict, so it never announced, and the previous winner won again. Each step also freed only one leaf.
These runs announced after 4 conflicts. With the later rule, three runs gave 74 to 116, 62 to 66 and 34 to 36.

## Cost on a mapped pool

`poolfs_library_bench scaling race --quick`, three alternating runs of e0917c4 and 3efdcce. The later commit has every other change
for the memory server too.

| | Before | After |
|---|---|---|
| 48 hosts publish one name, per second | 112,000 to 118,000 | 65,000 to 66,000 |
| The slowest host's part of an equal share | 0.44 to 0.51 | 0.92 to 0.93 |
| 32 hosts in one directory, per second | 421,000 to 440,000 | 423,000 to 439,000 |
| Their p50 of a publish, µs | 8.3 to 8.4 | 9.5 to 9.7 |

Fairness on one name costs 43% of its throughput, which is still 40 times the farm's peak of renames.
