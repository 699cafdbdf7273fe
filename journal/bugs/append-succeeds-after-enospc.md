# An append to a partitioned pool gave ENOSPC, and then succeeded

**Symptom.** `LargestRootsAreReclaimedOnAFullPool` appends 4 KiB blocks until ENOSPC, and expects the next append to fail too. That append succeeded in about 1 of 20 runs, and in my run in the 48th.

**Wrong guess.** An operation tries only its preferred partition and the emptiest one, so I expected the free block to be in the third.

**Cause.** A trace of `select_overflow_partition()` showed 752, 2 and 1,394 free blocks at the ENOSPC. The file's own partition had the 2, and extent nodes cannot leave it.
A partition is overfull from 1/16 above the mean, so above a mean of 15/16 none is before its last block, and the file's data had used up its own partition.
By reading, the failed append began a new extent, for which a leaf had to split, and the next chose the other partition, where its block continued the last extent.
So the real defect was an ENOSPC with 3.5% of the pool free.

| Option | Result |
|---|---|
| Try every partition before ENOSPC | Not built. It would only find the partition in which the extent continues, and a full cache would pay for the attempts before each eviction |
| Call a partition overfull once it has half the mean free space | Not built. New small files of a full cache would leave the partitions of their names |
| **Short writes after a file's second MiB leave the last sixteenth of its partition for the end** | Built. They go to the emptiest other partition for as long as one has room. Such a write takes a further round trip, but only while the file's partition is over 15/16 full |

**Test.** `ShortWritesOfOneFileFillAllPartitions`. Without the fix, it left 2,658 and 3,138 of about 60,000 blocks free in two of three runs. `LargestRootsAreReclaimedOnAFullPool` fills the pool once again, and passed in 90 of 90 runs on a loaded machine.

**Limit.** Other files and rotating writes can still fill a file's partition, as [partitions.md](../../docs/operations/partitions.md#space) says.
