# Space allocation

## Problem

The pool is full in steady state. Allocation must not fragment, must not make hosts conflict, must not
leak in a crash, and deletion must work when nothing is free.

## Record sizes

| option | verdict |
|---|---|
| slabs with size classes, as first designed | after random deletion every slab holds a few records of one class, and the other classes get ENOSPC |
| one size of 320 bytes, enough for any name | no fragmentation, but 19 GB of a 512 GB pool for 60 million entries |
| chains of 128-byte units | dependent reads, so more round trips |
| 192 bytes, and a data block for anything larger (chosen) | no fragmentation, 11.5 GB; names over 160 bytes and files with more than 8 extents cost 4 KiB more |

Only the last was built. On a 128 MiB pool with random eviction, users' blocks fill 99.5% of the data heap
at ENOSPC after 1 turnover, 97.3% after 23 and 97.2% after 95. The loss is the large inode records.

## Freeing into the reservation

Freeing straight into a bitmap word costs a remote write a round trip to load that word, and makes
unrelated hosts conflict. A reservation word holds a heap, a bitmap index and a 32-bit mask, so any freed
unit fits into an empty one without a load. A request lists no shared allocator word at all.

## The emergency reserve

A reserved region of each heap drains: a truncation puts its new record there and frees the old one
outside it, where a writer takes it. So the reserve is a count. Each worker keeps 4 records and 6 blocks,
a transaction that frees as much as it takes may use them, and its own frees refill them. `mkfs` fills
every worker's reserve, so a host that joins a full pool can delete.

## Truncation

The starting design detaches the cut-off subtree inside the inode. Splitting a tree allocates more nodes
than it frees, and zeroing the rest of the last block allocates a block, both on a full pool. We inverted
the rule: bytes and blocks beyond the size are undefined, and growth cleans them. Shrinking sets the size
and frees what fits into one transaction. A 100-byte write also sends 100 bytes, not 4 KiB.

## Free counts

The starting design has advisory counts per region. Free units are spread over a heap in use, so four
random probes find some. Each worker has an exact usage word per heap, changed only when it touches a
bitmap. Their sum answers `statfs`, and refuses a full heap without scanning 50 MB of bitmap.

## Wrong guess

A refused write kept the up to 256 blocks that its refills had gathered, and other workers then got
ENOSPC for one block. An operation now returns its reservation before it reports ENOSPC.
