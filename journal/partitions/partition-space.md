# Sharing space between partitions

The first partitioned pools kept a file entirely in the partition of its name. The fault test showed what that costs: with three partitions,
`exhaust-data` got ENOSPC from 45% use, and `full-pool-faults` at 67%, against its limit of 7/8. The fillers use one plain directory, as `import` or a user does.
An empty 1 GiB pool with four partitions also refused an image of 300 MiB, and every host would have read an image from one server.

## When does an allocation leave its partition?

| Option | Result |
|---|---|
| Only after ENOSPC | My first plan. The partition is then completely full, and what cannot move has no space: a name above 152 bytes, an extent node, an inode record of more than 7 extents. Each later operation would also scan the full bitmap first |
| From a fixed fullness, such as 15/16 | A huge directory's partition would be half inodes by then, so its names would get little more than half of the records |
| **From half full, and 1/16 above the mean** | The names get about 3/4. A cache at 90% never qualifies, since hashing keeps its partitions within a few percent |

The attempt after ENOSPC stays, in the emptiest partition, so that an old estimate changes no result.

## How does a worker learn the fullness?

| Option | Cost, computed for 1,000 hosts and 64 partitions |
|---|---|
| Each host loads all partitions once a second | 1,000 requests/s for each server, a tenth of its load |
| After each host has allocated 1/64 of a partition | Cheap, but 1,000 hosts together fill the partition before any has looked |
| When the worker's own usage line has changed | Publishing and evicting workers differ, so a line drifts although the sum is constant. Nearly every refill would load all partitions |
| **Each refill also loads its partition's 16 usage lines, and a change of 1/64 loads all** | 1 KiB in a batch that is sent anyway. A cache in its steady state loads nothing more |

A worker never refills in a partition that it avoids, so while it avoids one, it loads all at every 16th refill.

## What may be elsewhere?

Letting every payload move would have been the most general. But R8 needs a deletion to free units where it takes them, and a block loan needs the blocks that it frees to return
as spare blocks from which an extent node can be taken. Both would have had to gather units from several reservations.
So only plain file data and new inodes move. `fallocate` and a page fault treat a block of another partition like one of the base image, and copy it.
A file with spare blocks writes only in its own partition. The loan code has not changed, at the price of a documented limit.

Large writes also rotate, from the third MiB on, so that the readers of one large file use all servers. A write below 128 KiB does not:
it would take two round trips instead of one, and so would each read of it.

A read from another partition cannot share a batch with the comparison of its inode, since the parts have no order. `PartitionSpaceTest` shows the wrong bytes,
with a valid checksum, when a defect patch merges the two batches.

## What independent testing found

| Find | Cause | Fix |
|---|---|---|
| Eight refused `fallocate` calls emptied a cache | I had removed the limit of half a partition for a file in a tree, but reserved blocks still need it | A longer range gets only the space that is free |
| Appends gave ENOSPC at 38% use | A file with reserved blocks had filled the partition, in which another file needed an extent node | Such a file leaves a sixteenth of an overfull partition |
| 9 of 1,239 large uploads gave 507 beside evictable entries, and so did `fallocate` | An operation evicted only entries whose inode was in the partition that it needed | Every entry that is large enough to have rotated counts too. 0 of 1,103 gave 507 afterwards |

All three follow from the choice that some blocks cannot move. If that limit hurts users, loans must learn to gather blocks from several partitions.

## Results

Three partitions, 6 hosts, one run each:

| Scenario | Before | After |
|---|---|---|
| `exhaust-data` | ENOSPC from 45% | No violation, 100% use |
| `full-pool-faults` | ENOSPC at 67% | No violation, 100% use |
| `exhaust-words`; `exhaust-table` in a cache tree | Not run | No violation, 100% and 99% |
| `exhaust-records` in a cache tree | Not run | 100% use, but **ENOSPC at 2,471 files, against a limit of 2,562** |
| `exhaust-records` and `exhaust-table` in a plain directory | 1,765 files of 2,562; not run | **1,607 of 2,562, and 1,534 of 2,126** |

The last row is the limit of one directory's names, which cannot move. I have not explained why its first figure fell; the directories' partitions differ between runs.
In the row before it, the pool has under 6,000 records. I believe that the emergency reserves and removal logs, which every worker has in every partition, make the difference, but have not counted them.

`bench/large-files` on a quiet machine, four servers over loopback, three runs, in MB/s:

| | Write | Read | 8 reads at once |
|---|--:|--:|--:|
| Stripes | 706 to 827 | 1,116 to 1,148 | 5,199 to 5,638 |
| Partitions | 735 to 832 | 1,186 to 1,377 | 5,354 to 5,530 |
| Stripes, two copies | 395 to 414 | 956 to 965 | 4,621 to 5,004 |
| Partitions, two copies | **333 to 340** | 1,142 to 1,167 | 4,736 to 5,600 |

So writing with two copies is a sixth slower than on stripes. My guess is the cleanup of the commit in two partitions, which is still synchronous.

## The thresholds of placement

The manual had these details at 3dff1cef, and now has a summary.

A new file is normally in the partition of its name. The names of a [cache tree](../../docs/guide/cache-trees.md)'s top directories are hashed over all partitions, so a cache fills them evenly.
Any other directory starts with all its names in one partition. File data can use the whole pool in either case:

- After a file's second MiB, writes of at least 128 KiB rotate over all partitions. Shorter ones leave the file's partition once only a sixteenth of that is free.
- New files and blocks avoid a partition that is over half full, and 1/16 fuller than the mean. A lookup or read of such a file takes one or two more round trips.
- An operation that lacks space tries the emptiest partition before it gives ENOSPC.

A directory whose names make their partition that much fuller *overflows*: its new names spread over the other partitions. Its lookups then take up to three round trips,
and still need its first partition. So keep a busy directory in a cache tree. Overflowing needs [level 1](../../docs/operations/upgrades.md), which every new pool has, and a few free entries in the directory's partition.

In a cache tree's top directories, the names that start with the same 24 or more letters and digits and a dot share one partition, and are limited to its entries.

The blocks that `fallocate` or a writable mapping reserves for a file cannot leave its partition, and neither can further writes to that file. They get ENOSPC
once only a sixteenth of that partition is free. Reserving a written range copies it there. `fallocate` evicts entries only for a range of up to half a partition.

Long names, extended attributes and the extent lists of files cannot leave either. They can lack a block once the whole pool is over 7/8 full.

`poolfs status` shows the fullness and the servers of each partition, and so does `partitions` in its JSON. With more than 512 pairs of a host and a partition,
it estimates each host's reserved bytes from the first partitions.

Each host record takes space in every partition, so a high `--max-hosts`, up to 2,048, needs large partitions. `mkfs` names the minimum.
