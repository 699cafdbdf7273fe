# A plain directory that outgrows its partition

## Problem

A local directory has all its names in one partition. File data and inodes could already leave it, so one directory held 7/8 of the pool's bytes, but only about 3/4 of one
partition's entries. `exhaust-records` on three partitions got ENOSPC at 1,607 of the required 2,562 files. Partitions could not become the default like that:
a striped pool had no such limit.

## Options

| Option | Verdict |
|---|---|
| Document the limit | The state before. With 16 partitions, a flat cache of small files ends at a tenth of the pool |
| Distribute every directory at its 17th name, in one commit | Every `stat`, listing and `rmdir` of an ordinary source directory would need all partitions |
| Move the names in the background | It needs a state in which a name is in either partition anyway, and a mover that any host can finish |
| Distribute it, and leave the names where they are | **Chosen.** One commit for any size. A lookup tries two partitions |

The trigger is need, not size: the partition's entries are overfull, by the estimate that already moves inodes away. My first idea was a size threshold of 1/16 of a partition.
It misses ccache's layout, whose 256 directories are all created in one empty partition, and each stay below that.

## Wrong guesses, in order

All figures are the files at the first ENOSPC of the fault test, with three partitions and six hosts.

| Step | `exhaust-records` | `exhaust-table` | What was wrong |
|---|--:|--:|---|
| Before | 1,607 of 2,562 | fails | |
| New names are hashed over the *other* partitions | 2,255 of 2,562 | 2,088 of 2,126 | The workers' emergency reserves exist in every partition, and took 11% of this small heap |
| `mkfs` limits the workers so that reserves take 1/16, and the tolerated excess shrinks with the free space | 2,293 of 2,352 | 2,039 of 2,126 | See the next two rows |
| Reserves take 1/32. A change of the *table's* fullness outdates the estimate, and refills of records are sized by the table | | passes, 4 of 4 | With ample records, 1/64 of the record heap was a third of the table |
| A search for space releases a worker's removal logs in all partitions | 2,082 to 2,350 of 2,352 in 2 of 12 runs | | The exhausted partition had released its logs, so it looked emptiest, and inodes took the records that only it could give to names |
| A name may go to the home too | passes, 8 of 8 | passes, 8 of 8 | Removing the oldest files empties the home, and no new name could use it |

The required count fell from 2,562 to 2,352 because the test takes 7/8 of the heap's capacity, which includes the reserves. The 5,200 usable records are the same.

I had wanted the invariant "no name is ever inserted into the home", since an absence there is then permanent. Giving it up costs little. An insertion into the home also writes
the bucket version in the hashed partition, so it is a commit across two partitions, and two insertions of one name always share a word.

## What an independent test found

| Find, with 16 partitions | Cause | Fix |
|---|---|---|
| 256 directories that grow evenly got ENOSPC at 38% of the records | A subdirectory left its parent's partition only for one that was emptier by 1/16, and directories of up to 16 names never overflow. Their names take eight times their own entries | It also leaves for one with fewer entries by 1/64 |
| Names with a common stem of 24 letters got ENOSPC at 22% | The stem alone selects the partition, so that a digest stays with its temporary names | An overflowed directory hashes whole names |
| A directory that had filled its partition before the activation of level 1 stays full | Overflowing needs a record and a line in the home too | None: removing a few files helps |

Long names take a block each, so overfull blocks make their directory overflow too. Without that, one directory held 86.5% of the bytes in a test that requires 87.5%.

## The fault test still failed now and then

My 8 passing runs proved too little: `exhaust-records` later failed in CI, with one ENOSPC at 2,133 of 2,352 files. With 12 to 16 runs at once:

| Variant | Failed runs | Fewest files |
|---|--:|--:|
| Unchanged | 1 of 36 | 2,196 |
| A search releases at most 8 records of a log in one step, so that few are in its private reservation. Not kept | 24 of 200 | 1,677 |
| The removal logs are sized by `--records` if that is the smaller limit | 3 of 160 | 2,208 |

The logs were sized by `--max-entries`, which this test makes 15 times the records. They count as used, so they can hide which partition is fullest. **The last row is too few failures to show a gain**,
and I guessed that records which one host has just freed are in its reservation while another host's name needs that partition. That was wrong: see [the record headroom](record-headroom.md).

## Cost

A miss in an overflowed directory takes three round trips instead of one, and a hit two or three. Both still need the home's server. That is the price of a directory that
would otherwise give ENOSPC, so it is not optimized: cache trees distribute their directories from the start.

The record kind 0x31 is new, so a directory overflows only from level 1 on.
