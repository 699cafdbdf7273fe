# Why a pool cannot grow in size yet

The layout is ready. The data heap is the last region of a partition's file, and its bitmap, its checksums and its offsets are sized for eight times its blocks. What is missing is a way to make both files of a partition larger while it serves.

The size of a file is part of a replica's identity. It also fixes the chunks of a join, the page sums, the position of the trailer, and the size that a host expects in each ServerHello.

| Option | Problem |
|---|---|
| Stop both replicas, extend both files, and start them | A start reads the whole file, so the partition stalls for seconds. A crash between the two extensions leaves files that refuse each other |
| Create each file sparse, with its maximum size | Existing pools could not grow. The page sums, the scrubber and a join read every page, which allocates it on tmpfs |
| Move each replica into a larger file on the same machine | A machine cannot have two replicas of a partition, and would need room for both |
| Extend the backup, hand over, and extend the other replica | Needs joins between files of unequal size, and has one copy during each restart |

The last one needs the least. The superblock and the trailer stay as they are, so the bitmap word that covers the trailer's page is reserved. Then:

1. The identity omits the size. A join or a handover accepts a target that is at least as large as its primary, and a server extends a smaller file before it joins.
2. A stopped server extends its file and its page sums, without the file then counting as restored or as having appended bytes.
3. Once both current replicas are large, the command raises a limit word in the partition.
4. Hosts accept a larger size in a ServerHello. They load the limit with the usage words, in place of `Layout::get_partition_capacity()`. The checks of a block's index use the maximum.

None of that is built. Until then, `poolfs export | poolfs import` changes the size, and further machines add throughput and take memory off the others.
