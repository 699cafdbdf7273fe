# Durable pools

## The problem

A pool file on a disk was only mapped. With 3 GiB of objects under a limit of 512 MiB, a server did about 450 operations/s. After a simulated power loss,
three replicated servers never resumed, and the documented remedy lost 937 to 3,025 of 8,000 confirmed objects.

The first step was one `madvise`: each fault read and dirtied a huge page, so the server read 45 times the bytes of its hits. `MADV_RANDOM` gave 2,700 to 3,100 operations/s
in the study that preceded this work. Misses stayed slow, because a fault blocks an event loop.

## The invariant

**A recovery produces a state that SIGKILL could have left.** Hosts, replicas and the partition protocol already resume from those states, so none of them changes.
A power loss returns each server to an *earlier* such state, so the second half is that nothing leaves a server before the stores that it exposes are durable.

## Decisions

### A physical log below the replica, and not the replication log

| Option | Verdict |
|---|---|
| A redo log beside the shared mapping | Unsound. The kernel may write a page before its record, and a redo log cannot undo half a batch |
| Store the replication log's records | A single server has none. They also lack the replica record, the page sums, the checksum word and the repairs, so a recovery would have to run the replica's code |
| Log the resulting bytes of each change, with the page sums as a second address range (chosen) | `ContentChecksum::Change` already surrounds every store of a replica. The recovery is a loop of `pwrite`, in the library, so any command can run it |

### One private mapping for both goals

The first plan had two mechanisms: anonymous memory for words, and `pread` and `pwrite` for data, with reads that wait for unapplied writes. Every user of `PoolMemory`
(batches, page sums, joins, repairs, the scrubber) would have needed a second path.

Instead, the server replaces its mapping in place. Metadata becomes anonymous memory with huge pages. Data is mapped `MAP_PRIVATE`: a clean page is the page cache, and a
store makes a private copy that the kernel never writes. A checkpoint writes the copy and drops it with `MADV_DONTNEED`. All pointers stay valid, and durability and paging are one mechanism.

Its costs are known. Overwriting a page that is not cached first reads it, although the write replaces all of it. Mapping anonymous pages over the range would avoid that,
but a write can be skipped after a failed comparison, and readers take no lock. And pages are reclaimed from a mapping, which costs more than for `pread`.

### Checkpoints copy pages, and do not apply entries

Applying each entry with `pwrite` costs one system call for each word, and reads the page if it has left the cache. Copying whole dirty pages coalesces hot words and reads nothing.
The copy may contain changes after the new tail, so the checkpoint flushes the log before it writes the copy.

That has a deadlock: the flush may need space that only this checkpoint frees. So space is reserved when a change *begins*. Sessions are suspended one change earlier,
so that the hard wait, which holds the replica's mutex and looks like silence, is rare.

### What waits for the flush

Holding all output until all earlier stores are durable is trivially right, but a miss would wait, and the two replicas would flush one after the other. The exceptions are:

- **Effects go to the backup before the primary's flush.** The backup can then be ahead after a power loss, which SIGKILL never caused. It is harmless: a restart always compares the files, and those effects were not confirmed. The file with [more batches](../bugs/restored-durable-primary-overwrites-backup.md) is kept.
- **A read waits only if it overlaps a volatile write.** An unchanged word is not logged, and neither is the unchanged tag of a raised word.
- **Such a read must name a durable batch count.** Otherwise the host takes the recovered pool for an older copy, and stops for good. The log keeps the count of its last durable group.
- **The replica record is flushed under the mutex.** Roles change rarely, and then no ticket, claim or status needs a rule of its own.

A busy primary confirms reads through its log, whose acknowledgements are in order. Its misses can therefore wait for the backup's flush. Separate acknowledgements for
"received" and "durable" would remove that, and need a change of the protocol.

### Suspension before the batch, and not inside it

A session asks `mincore` about the fixed ranges of its batch, and a pool of threads loads what is missing. Dependent reads have no range until they run. Suspending there would
have split a replica's batch between two acquisitions of its mutex. Hosts must accept that any dependent operation is skipped, so a cold one is skipped, at the cost of a round trip.

### Proving that the image and the log belong together

The first idea was to record the image's inode and birth time in the log. That refuses a valid move of both files, and accepts an old image that was copied over the new one.

The dirty flag and the trailer are already counters at both ends of the file. A durable server stores log positions in them: the tail in the flag *after* a checkpoint's pages, and the
durable end in the trailer *before* them. With one position for both, a copy that read the flag during a checkpoint would have passed. The flag's tag is the log's ID, which no
identity equals, so earlier releases refuse a file that needs its log, and `fsck --accept` disowns a log.

### The start file

A replica recreates `.NAME.start` at each start, and records its birth time. A power loss between those steps would look like a restored file, and wait for an operator.
Renaming a new file over it changes the ctime, which stands in for a missing birth time. So a durable server uses a second name while it replaces the file. Its first version [alternated](../bugs/rollback-of-durable-pair-needs-promote.md) between the two.

### Catch-ups compare page sums

Two durable replicas hash the 32 page sums of a paged chunk in place of its content. The sums are 64 bits each and not collision-resistant, but only the bytes of unconfirmed or missed
writes can differ, and hosts verify file data with checksums of their own. A replica says `is_durable` in its status, so an earlier release never receives this mode.

## What the tests found

- **The simulator found one bug, in 1 of its first 400 seeds.** A recovery was killed between clearing the flag and synchronizing it. The next start saw a clear flag in the page cache, and overwrote the log's header.
  A power loss then brought back the flag that named the old header. A start now synchronizes the image first.
- Two more were found by reasoning before any test ran, and are seeded defects now. A recovery must flush the log before it replays it, since a killed server's last group may be only in the drive's cache.
  And after a SIGBUS the truncation guard maps zeros, which a checkpoint would have written over the image; that check has no seeded defect.
- **The first simulation missed 4 of 16 seeded defects.** An acknowledgement before the backup's flush loses nothing while the primary's disk survives, so a scenario now destroys that disk in the same power loss.
  The bug above reappeared too rarely, so starts are now also interrupted at each synchronization. The fourth, a missing flush of the header, was dropped: the next group's flush covers
  the header, and that group would have to exceed the reserved space to overwrite the old tail.
- With other seeds, the replicas' simulation missed two further defects of the checkpoint and the recovery. A model test of one log now stops it 6,000 times, and catches all eight of that kind.
- **The test's drive deadlocked when its namespace was killed.** As the last process of the mount namespace, it unmounted ext4 during its exit, and waited for its own answer. It now leaves that namespace.
- **A backup with a stalled drive won the ticket,** in one run of two. Its primary closed the log after 2 s without an acknowledgement, just before the backup's own timeout of the same length.
  Both claimed, and the winner then waited for the flush of its record for as long as the drive was stalled. A replica now gives up after 1.6 s, and sends no claim after 200 ms without progress.
- The local test needed to drop direct writes too, so it works below the file system: ext4 on a loop device over a FUSE file that keeps an undo list since the last flush request.
- A test of misses beside a stalled *drive* hung. `open` stores a hazard slot, and so waited for the log. It now stalls only reads.

## Results

| Layout | Power losses | Dropped sectors | Confirmed changes | Lost |
|---|--:|--:|--:|--:|
| One server | 100 | 72,516 | 7,522 | 0 |
| Pair | 100 | 99,484 | 8,165 | 0 |
| Ring of three, with three partitions | 100 | 55,350 | 9,767 | 0 |

`fsck --data` passed after each recovery that was not itself interrupted. A build without the flush of a group did not finish five power losses within 30 s in any layout: the single server and the pair refused their logs.
No power loss has run on separate machines.

`bench/durable_pool.py` ran once for each case, for 2 to 3 s, on a virtual machine with a load average of 50 to 85. These figures only show the order of magnitude. No run had a memory limit.

| | In memory | Durable | nginx, which does not flush |
|---|--:|--:|--:|
| One client: publish p50, where fio's synchronized write of 104 KiB took 169 µs | 258 µs | 926 µs | |
| One client: miss p50 and p99 | 95, 274 µs | 120, 287 µs | |
| Four clients and 2 GiB: operations/s | 10,900 | 5,000 | 42,300 |
| Anonymous memory and page tables, for a file of 2,816 MiB with a log of 88 MiB | | 94 MiB | |

So durability added about four flush times to a publish, where the goal is two. No profile was taken. The suspects are the load of pages that the write replaces, one copy-on-write fault
for each page, two further copies of the data, and three wake-ups. Receiving whole pages into the group, and serving them from there until the checkpoint, would remove the first three.
[Later measurements](durable-pools-under-load.md) have the profile, and runs with a memory limit.
