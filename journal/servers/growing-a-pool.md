# Growing a pool

## The problem

The layout was ready: the data heap is the last region of a partition's file, and its bitmap, its checksums and its offsets are sized for eight times its blocks.
What was missing was a way to make both files of a partition larger while it serves. The size of a file was part of a replica's identity.
It also fixed the chunks of a join, the page sums, the position of the trailer, and the size that a host expects in each ServerHello.

## Options

| Option | Problem |
|---|---|
| Stop both replicas, extend both files, and start them | A start reads the whole file, so the partition stalls for seconds. A crash between the two extensions leaves files that refuse each other |
| Create each file sparse, with its maximum size | The page sums, the scrubber and a join read every page, which allocates it on tmpfs |
| Move each replica into a larger file on the same machine | A machine cannot have two replicas of a partition, and would need room for both |
| Restart the backup with a larger file, hand over, and restart the other replica | The target of a join is incomplete. So the loss of the primary's machine during either catch-up loses the partition |
| A log record that makes the backup extend its file | The allocation of gigabytes would hold the log for longer than the failover timeout |
| **Extend each running file by itself, and then raise a replicated word** | Everything that has the file's size must follow it |

The fourth option was the first plan, since it seemed to need the least. That was a wrong guess: it also needs joins between unequal files, and it gives up the second copy twice.

## The design

A replica has an *allocated size*, which is local, and a *required size*, which is in the partition's *size word* and is replicated like any other word.

1. A GrowthRequest makes a replica allocate, synchronize and map the added bytes, on its maintenance thread and without the replica's mutex.
2. The primary stores the size word once its own file and the target of each open log have that size. The command polls, so no server keeps any state of a growth.
3. A primary begins a join only with a target that has the required size, and copies that many bytes. A replica extends its file when a peer reports a larger required size. That covers lost, replaced and added machines.
4. A start truncates the file to its required size, which discards an unfinished extension.

Four choices keep the rest unchanged:

- **The identity and the ServerHello keep the initial size.** A host that meets a larger offset loads the size word, and validates the batch again.
- **The addresses for the maximum size are reserved at the start**, without memory. `PoolMemory` points to one atomic size, which an access checks only beyond the initial size.
- **An added page of zeros has the sum 0**, and its sum follows the other fields of the sums file. An extension thus changes no checksum, needs no redo log entry, and is consistent after any crash.
  The price is a second hash, of zeros, whenever an added page is hashed.
- **The trailer stays where it is.** The allocator skips the bitmap word whose first block is the trailer's page, which wastes 124 KiB in each file.
  Moving the added blocks by one page would have wasted nothing, but a dependent read computes its offset from the block's index on the server.

Hosts load the size words together with the usage words: for `statfs`, for the balance of the partitions, and before each ENOSPC. A refill uses the latest value that its process has seen.

## What it does not do

- The trailer of a grown file no longer follows every byte that changes. So [a copy that is torn only in the added blocks](../bugs/torn-copy-of-grown-replica-is-recovered.md) is refused by its page sums, and only if it counts as restored.
  Leaving a truncation of those blocks to the next read or start was a wrong guess: [it lost a partition](../bugs/truncated-grown-replica-counts-as-current.md), and servers now compare the file's size.
- The records and the table do not grow. At the maximum size, the default entry limit of a pool in memory suits a mean file size down to about 64 KiB.
- Servers with `--peer` have no machine request, so nothing reports their free space or grants the lock. The command refuses them.

## Tests

The simulator's sweep has four scenarios: a growth alone, and one during a catch-up, a handover and a move. They have 9,386 cases, all with replicas in memory, and found no bug of the servers.
The 66 failures of the first runs were the simulator's own: a new machine's memory had the size 0, and a replica that had lost its ticket kept the growth from counting as confirmed.

On real servers, a pool on three machines grew from 192 MiB to 1.2 GiB in 11 steps, once in memory and once on ext4, under a verified load of 400 operations/s.
At a random moment of each step, a machine was killed, emptied or paused for 1.5 s, or the command was killed. No request failed, the longest took 659 ms, and `fsck` found no error.

In one run of `bench/machine_changes.py --size 512M --gateways 1 --seconds 1 --change-seconds 12`, the growth took 1.3 s, and its longest request 74 ms.
The machine had a load average of about 150, so that run says nothing about the p99 or the capacity, whose ratio was 1.31.
