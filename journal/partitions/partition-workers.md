# One host record and one worker for all partitions

## Problem

Member 0 of a striped pool has every word. With 250 hosts on separate machines, [all of the main job's time](../speed/time-of-the-main-job.md) was spent waiting for it.
On one machine, through mounts, it used 7 to 8 times the mean CPU time of 8 servers. The metadata had to be divided, without a second implementation of any operation.

The plan was to treat each partition as a pool of its own: a host joins each one, and has separate workers there, whose IDs are local. A transaction over several partitions
then takes a worker in each, in partition order, and needs a random nonce to tie their IDs together. It was estimated at 5,200 lines.

## Options

| | A host and its workers in each partition | One index in all partitions (chosen) |
|---|---|---|
| An operation that finds a second partition midway | Releases its workers, and starts again | Continues |
| `Volume::run()` | Must be told a partition, at about 100 call sites | Unchanged |
| Transaction ID | One for each partition, and a nonce | One |
| Recovery and fencing | In each partition, and a fence in one must end all | Once |
| Concurrent commits of a host | 4 in each partition | Up to 8 in all, and borrowed workers |
| A server that is down | Blocks its own workers | Blocks any worker whose operation needs it |

The last two rows are the price. At the target's 40 writes a second for each host, a failover of 0.4 s among 32 servers holds 0.5 workers of a host on average, by arithmetic.
A host that writes at full speed soon has all its workers waiting, but then its clients would be waiting anyway.

A worker's area in a partition takes 35 KiB of the pool and 17 KiB of the host. A join would load 8 × 64 of them, so an area is loaded at its first use.
That is safe because a released worker holds only its emergency reserve. The workers of a dead host are loaded in all partitions.

## Where the host record is

An open compares its host's record, so that an expired host notices. Breaking a lock writes the holder's record. Three places were considered:

| Record | Outcome |
|---|---|
| Only in partition 0 | Every open needs that server, which is the fault to be removed |
| Only in the host's home partition | Every open takes two requests, and a host stops entirely with its home |
| An independent record in each partition | Needs heartbeats, expiry and fencing in each |
| In its home, with copies (chosen) | Every existing use of the record reads the copy beside the inode |

The copies need no transaction. An update loads the copies, then the record, and then swaps each copy. It gives a copy a new transaction ID even if its value is right.
Without that, a monitor that paused after it had seen `expired` could expire the copy of a host that had long returned.

## The address space

| Order of the regions | Outcome |
|---|---|
| By partition, each with the layout of a small pool | The partition is one division. But every scan of the table or of a bitmap must know the boundaries, and a unit's address needs a division on the mapped path |
| By region, each divided into equal ranges (chosen) | `fsck`, the sweeps and all encodings stay as they are, and the backend splits an access at a boundary. Finding a partition searches up to 20 regions |

A dependent read takes its index from the pool, and that index may belong to another partition. Rebasing its offset would have read unrelated bytes, up to 240 kB.
So `Dependency` has a range of valid indices, which costs 8 bytes for each such operation in every pool.

An inode's home is its number modulo the partition count, for base inodes too. A transaction ID therefore stands for 64 numbers, which leaves 42 bits of sequence.
At 10,000 attempts a second, one worker reaches that after 14 years.

## Result

The change to the transactions, the table, the allocator and the hosts passed 12,000 simulated seeds at its first run, half of them with every inode in a random partition.
The only failure was in the simulator's own leak check, which counted the emergency reserves of one partition.

Four hosts with four clients each, small objects in one directory, 8 members as processes on a loaded machine, one run of 5 s each. The last column is the busiest member's CPU time over the mean.

| | Operations/s: striped; partitioned | Busiest: striped; partitioned |
|---|---|---|
| HTTP, one copy | 94,700; 102,000 | 5.6; 1.16 |
| HTTP, two copies | 36,400; 49,600 | 5.3; 1.10 |
| Mounts, one copy | 29,200; 25,700 | 6.6; 1.09 |
| Mounts, two copies | 12,300; 9,100 | 6.5; 1.10 |

Mounts are slower here, since most of their renames [change two partitions](partition-commit.md), and no server is saturated.

`bench/partition-scaling` then ran three times on a quiet machine, at 485d47f3, with one core for each server. The listener of that commit limited the HTTP rows.

| Thousands of operations/s | Stripes | Partitions | Separate pools |
|---|--:|--:|--:|
| HTTP, 1 server | | | 43 to 47 |
| HTTP, 2 servers | | 58 to 63 | |
| HTTP, 4 servers | 45 to 50 | 76 to 82 | 66 to 79 |
| Mounts, 8 servers | 8.7 to 9.5 | 15.4 to 16.4 | |
| Mounts, 8 servers, ccache's pattern | 2.0 to 2.2 | 4.0 to 4.2 | |

So partitions reach the rate of separate pools, against a gate of 90%. Through mounts, the busiest server has 1.05 to 1.18 times the mean CPU time, instead of 6.4 to 7.2.
