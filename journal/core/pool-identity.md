# A pool that is not the one that the host left

## Problem

A host checked only its own record after a reconnection. An older copy of the pool has that record too, so the
host went on with reservations that the copy did not have (its writes never returned), or was fenced and
joined again with its open files. An inode number is a worker's stamp, and the copy hands out the same stamps
again, so an old descriptor read another file. A file after a power loss, and a copy of a live pool, were served
like any other. `mkfs --force` on a device compared a heartbeat with its own clock.

These are three questions: what a running host can prove, what a new user of a file can know, and when a device
may be overwritten.

## What a running host can prove

| option | why not |
|---|---|
| Compare the host's status words and heartbeat | Misses a host that only read another host's commit, and a fenced host, whose words have a new owner |
| A random ID for each server start | Cannot tell a restart from a rollback, and a restart must not fail hosts |
| One batch counter | Hosts that start on the copy raise it past the lost value |
| Count only batches that store | Misses the commit of a mapped host that a remote host has read |
| **A counter for each server run, raised by every batch** | Chosen |

The count follows the batch and precedes the reply, so a copy with the count has the batch's effects and
everything that it read. The comparison is in the handshake, and costs no round trip. A reply of the old server can
still be in a socket buffer when another connection has already verified the new one; such replies are discarded.

The rule is conservative: a lost heartbeat fails a host too. That is intended, since a lost heartbeat cannot be told
from a lost read.

## What a new user of a file can know

The mark holds a hash of the boot ID and one of the device, inode number and birth time. That separates a killed
process from a power loss and from a copy. It does not separate it from a live copy that `cp` writes back over the
same inode.

| option | why not |
|---|---|
| Modification or change time | Stores through a mapping change them too, and so does a `chmod` or a rename after a kill |
| A file in `/dev/shm` | Its absence proves nothing in a container |
| An extended attribute with a generation, raised every 250 ms | Built first (3862891). It missed file systems without attributes, `cp --archive`, a kill within 250 ms, and every copy that began on an idle pool |
| Refuse every unclean pool, or run `fsck` on it | A kill would need an operator or a scan, and `fsck` cannot check content |
| A pair of counters for each worker, before and after the heaps | A format 1 pool has no room before its heaps, and the upgrade is in place |
| **A robust futex for each process, and a generation at both ends** | Chosen |

After a kill the content need not equal that of a live copy: the kernel clears the thread ID of a robust futex when its owner
dies. A slot that has an ID but no lock holder proves a copy, however short the time between the copy and the kill. If the kernel's
store fails, the pool is refused, which is the safe error. A `pthread` robust mutex would do the same in 40 bytes, so 12 would
fit where 128 futexes do. A process that finds no free slot has only the generation.

Slots say nothing about a copy that began while no process ran, or about a device, whose hosts share no locks. The generation
covers those: a sequential reader gets the mark first and the trailer last, and a trailer that is ahead proves a use in between.
It is raised when a holder starts and ends, and before the first batch of each clock tick. Raising it for every batch would
make it a hot word for mapped hosts.

That leaves one window. A copy goes unnoticed if all the changes that it overlaps fall into the tick in which it read the first
page, *and* it is written back under that same process before the process runs another batch. A mount's heartbeat is such a batch, so
this needs a pause that begins within one tick of the copy. A server that resumes notices in any case, by its batch count. On a device
the window is 67 ms, and needs every host to stop or die within it.

The mark changes only by CAS, under a shared lock. An exclusive lock around its transitions was simpler, but a
paused mount, or a long final sync, would then block every other mount.

A server that finds a bad mark exits. Staying up to refuse the waiting hosts would give them EIO sooner, but would
also end every mount when an operator has only started the server on the wrong file.

## When a device may be overwritten

Only when R10 holds for every record: free, dead, or a mapped process that is provably gone. Clearing the
superblock and then restamping each record closes the race with a joiner, which loads the record, then the
superblock, and then swaps. `mkfs` gives free records random stamps, because a joiner that paused before its CAS
expected 16 zero bytes, which a new pool has almost everywhere.

A mapped host also compares the hash seed and the mark before each call and each batch. This is no safety
argument, since it can pause right after the comparison. It limits the damage of a wrong `fence` to one commit.

## Wrong guesses

- "A restored live copy equals the pool of a killed process byte for byte, so the evidence must be outside the content." This
  led to the extended attribute. The kernel can change the content at the kill.
- A holder whose CAS on the mark failed tried again. Other holders raise the mark in every clock tick, so a thread that needed
  longer than a tick for one attempt never ran its batch: the single-stepped daemons of the `pause` scenario were still in that
  loop after 700,000 instructions. The loser now adopts the winner's generation.
- The first design had the server write its words into any pool. The test that a refused pool stays unchanged showed that it must
  not, so `serve` now validates the superblock first.
- It also had `fsck --accept` declare the hosts of a copy dead in the usual way. Recovery would then have deleted the liveness
  files of the original's running hosts. Both were caught by reading, before any run.

## Cost

A remote batch gains one CAS on the server and 8 bytes in its reply. A mapped call gains two loads of lines that
rarely change, and each commit a remainder for each reservation word. `poolfs bench --clients 2 --sizes small` for
5 s on a cluster of 4 hosts, 32 cores of an AMD EPYC virtual machine, four alternating runs before (ac869d7) and
after (3862891). The change also has the check codes of `damaged-host-records.md`.

| | before | after |
|---|---|---|
| mapped, operations/s | 9,509, 14,712, 15,108, 15,895 | 14,869, 15,442, 15,005, 12,343 |
| mapped, p99 of a publish in ms | 9.3, 1.9, 1.8, 1.7 | 1.8, 2.2, 1.8, 6.2 |
| TCP, operations/s | 5,822, 5,562, 5,936, 5,815 | 5,835, 5,756, 6,409, 5,347 |
| TCP, p99 of a publish in ms | 4.5, 4.5, 4.0, 4.5 | 3.8, 4.0, 3.7, 5.8 |

The first run before and the last run after waited 12 to 17 s for the hypervisor's CPUs. The medians differ by
less than 1%, which is within the noise.

## What detects a copy

The manual had these details at 3dff1cef, and now has a summary.

A pool file is marked as in use from its first mount or server until the last one has exited and written it to
storage. A file that is copied during that time, or whose machine loses power, has pages of different ages.
`mount`, `serve` and `fence` refuse it, and name the cause. A server whose file is on a disk keeps a [log](../../docs/operations/durability.md), and recovers from a power loss by itself.

| event | what to do |
|---|---|
| Mounts or the server were killed | Nothing. The next one that exits cleanly as the last user clears the flag. |
| You want to copy or move a pool | Stop the server and every mount that maps it, and wait for them to exit. `umount` returns earlier. |
| The machine lost power or rebooted while a mount had mapped the file | Make a new pool, or accept the file. |
| The file or device is a copy of a pool that was in use, or an incomplete copy | The same. |
| A host of a DAX device lost power | Nothing to accept, since a device has no page cache. Its record is recovered as for any [failed host](../../docs/operations/maintenance.md#failed-hosts). |

```sh
poolfs fsck --accept /var/lib/poolfs/pool
```

This checks the file, and accepts it if no error is found, or in any case with `--force`. Every earlier host is
declared dead, and fails with EIO if it reconnects. **`fsck` cannot check file content: a file that was written
shortly before the event may hold wrong bytes.** A new pool is the safe choice for a cache.

The evidence is in the pool's content, so it depends neither on the file system nor on the tool that restores a copy.
The kernel records in a pool file that a process has ended, even after SIGKILL, and a live copy lacks that record. Counters at
both ends of a file or device expose a copy that began before a use or spanned one, and an interrupted restore.

Stop every mount and server before you restore: one whose pool is overwritten fails with EIO. The counters advance once per
clock tick, or every 67 ms on a device. They miss a copy only if every user is paused or killed within that time of its start, which
matters for a device, and for a file that is restored under the paused process.
