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

## Sizes of the resources

The manual had these details at 3dff1cef, and now has a summary.

### Creating a pool

```sh
poolfs mkfs /dev/shm/pool --size 8G                            # a file
poolfs mkfs /dev/dax0.0 --base /srv/sysroot --seal usr --force # a device, with a base image
```

| | pool file | DAX device |
|---|---|---|
| size | `--size`, allocated at once | that of the device |
| needs `--force` | unless the file is absent or empty | unless every byte is zero |
| refused even with `--force` | while a process on this machine has the pool open | also while `status` lists a host that is not provably dead, however old its heartbeat: unmount or [fence](../../docs/operations/maintenance.md#failed-hosts) it |
| after a failure or a kill | The old file is intact, and nothing is left behind. `--force` therefore needs room for both. | Bad options change nothing. A failure during the copy leaves no file system. |

A new file has mode 0600, and a replaced file keeps its mode, owner and ACL. Size, capacities, lease and
[base image](../../docs/guide/base-image.md) are fixed for the life of the pool.

### Sizing

A pool has five resources. `--max-entries` sizes the last four, at about 327 bytes per entry, and the
data heap gets the rest. An entry is an inode or a name outside the base image, so a file takes two.

| resource | one is used by | capacity |
|---|---|---|
| `data_blocks` | each 4 KiB of a file, rounded up | the remaining space |
| `records` | each inode and each name | the entries, or `--records` |
| `word_lines` | each inode, and each host that contends for a directory; a remote host takes up to 8 there | 5/8 of the entries, or `--word-lines` |
| `listing_pages` | up to 15 names of one directory | 1/4 of the entries, or `--listing-pages` |
| `table_slots` | each inode and each name | 85% full when the records run out |

A directory with one file takes five entries. `df -i` shows the used share of whichever of the last four
resources is scarcest.

The default of one entry per 4 KiB suits a mean file size down to 8 KiB. For a farm of 48 hosts with a
512 GB pool and a 120 GB base image:

| mean object size | files when full | option | space for data |
|---|---|---|---|
| unknown, or down to 8 kB | up to 47 million | none: 96 million entries | 360.7 GB |
| 11 kB | 30 million | `--max-entries 80M` | 365.7 GB |
| 100 kB | 3.8 million | `--max-entries 10M` | 388.1 GB |
| 1.3 MB | 0.3 million | `--max-entries 2M` | 390.7 GB |

The default costs 8% of the data space, and a [durable server](../../docs/operations/durability.md#memory) keeps that part in memory. Otherwise keep it unless you know your objects: too few entries can only
be corrected by a new pool.

`--max-hosts` defaults to one per 32 MiB, between 8 and 256, and each host takes about 3.4 MB of a pool
of this size. A machine that loses power keeps its record until it is [fenced](../../docs/operations/maintenance.md#failed-hosts), so allow for some.

## Spare blocks in version 1.3

Four things take data blocks besides file content: a name longer than 152 bytes, a symbolic link, more than 160 bytes of extended attributes,
and the extent list of a file in more than 7 pieces. Each worker also keeps 6 blocks for deletions.
While a file has unwritten blocks from `fallocate` or is mapped for writing, and after `fallocate` of a written range until it is emptied, it holds 16 spare blocks, and one more for about
every 30 of its blocks. They let a full pool write all reserved blocks, and overwrite 32 KiB at once. `fallocate` of a written range adds up to 256, for overwrites of 1 MiB.
Concurrent writes to the file take turns with them, and wait up to 2 s for those that a [paused host](../../docs/known-issues.md) has borrowed. A dead host's recovery returns them.
If other programs take the space during an `fallocate`, it frees what it has reserved, unless somebody may rely on that: the file has changed meanwhile, or the blocks are mapped.
With files of 1 to 120 kB and random eviction, content still fills 97% of the data heap of a 128 MiB pool after 95 turnovers.
