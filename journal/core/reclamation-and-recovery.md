# Reclamation and recovery

## Problem

A replaced object may be open in a linker on another host, and that host may be paused for minutes or
dead. The pool must keep turning over meanwhile.

## Options for open files

| option | verdict |
|---|---|
| epochs | one paused host stops all reclamation |
| reference counts in the inode | every open of a hot object writes one shared word, and a dead host's counts stay |
| validation only | safe, but a linker gets ESTALE when its input loses a publish race |
| hazard slots and validation (chosen) | an open is one private store and a fence |

Reclaiming costs a scan of all hosts' hazard slots, so a host queues its orphans for 400 ms and scans once
per 2,048. The reclaim bitmap has every orphan, and each host sweeps 2,048 of its words a second to find
what a dead host left.

## Recovery by taking over the record

The starting design has the recoverer free a dead host's reservations with its own workers, listing the
dead record in each transaction. Counterexample: all `--max-hosts` records belong to dead hosts, as after
a power failure of the farm. Nobody can join, so nobody has a worker to recover with.

So the recoverer claims the dead record as a new incarnation, settles its workers and leaves. That is the
code of an ordinary join and unmount, and there is no recovery path that can be interrupted halfway. R10
is unchanged: only a dead record gets a new owner. The price is that a paused recoverer holds one record
and its small reservations, as any paused host does.

Wrong guess: we missed that a record under recovery looks live. With 48 hosts on 48 records, restarting a
killed remote host failed with "all host records are in use". A join now waits up to 5 s for a record.

## Evidence of death

The starting design keeps the boot ID and the state file's device and inode numbers in the host record. A
host that dies between claiming the record and writing them leaves no evidence. The state file is named by
the incarnation, holds those three values itself, and is locked before the claim.

## Workers, threads and failures in full

The manual had these details at 3dff1cef, and now has a summary.

### Memory

**R1. Every pool byte has one of three lifetimes.**

| kind | changed by | examples |
|---|---|---|
| word: 16 aligned bytes, `{value: 64, worker: 14, sequence: 48, state: 2}` | CAS only | table slots, bitmaps, shards, times |
| record or data block | plain stores while one worker owns it; immutable from commit until freed | inodes, names, extent nodes, file data and its checksums |
| host-private area | its one owner | descriptors, hazard slots, heartbeat |

A *worker* runs one transaction at a time, and `(worker, sequence)` is the *transaction ID*.
Sequences survive restarts, so a word never holds the same 16 bytes twice, and a CAS that was delayed by
any pause fails. A host record is swapped before its host has a worker, and takes a random ID.

A host has the workers of its record. When all are busy, it borrows more from free records, by a CAS on each worker's *owner word*.
It returns one after ten idle seconds, or within two seconds of a host joining in that record. A quarter of a record's workers are
never lent, so joining waits for no borrower. The owner word names a record, so the recovery of a dead host covers the workers that it has borrowed.

### Space

Four bitmap heaps each have one unit size, so none can fragment: records (192 bytes), data blocks
(4 KiB, which also hold larger records), word lines (64 bytes) and listing pages (256 bytes).

**R7. At every instant each unit is free, in exactly one reservation, or owned by exactly one
structure.** An operation allocates from its worker's reservation and frees into it, in the transaction
that publishes the change. Separate transactions move units between reservations and bitmaps. No crash
can leak a unit, and `fsck` checks the equality exactly.

**R8. Deleting works on a full pool.** Every worker keeps 4 records and 6 blocks for transactions that
free at least as much as they take. Before an operation reports ENOSPC, it takes the reservations of its
host's idle workers, and then frees orphans and retired records into its own reservation, until it has enough.

**R9. Hazard slots keep open orphans alive; validation keeps reads safe.** `open` stores the inode number
in a hazard slot, fences, and validates the inode's table slot. If the inode is an orphan, it also
invalidates that slot. A reclaimer loads the orphans' slots, then the hazard slots of all unexpired hosts,
and frees the rest by transactions that expect those slots. A paused host holds back only the files that
it has open. An expired host makes its record live before it opens a file.

### A host's threads

`Membership` joins the pool, and joins again after a fence. `Volume` runs operations on their callers' threads. `Maintenance` owns the background threads:

| thread | job |
|---|---|
| `heartbeat` | At each *tick*, four times a second, one batch renews the host's lease and exchanges the [pool time](../../docs/operations/time.md). Every fourth also stores the summary for [`poolfs top`](../../docs/operations/monitoring.md#poolfs-top). It waits for no other task and needs one server, so the outage of another expires no host |
| `monitor` | Expires and recovers other hosts. A remote host watches only the records after its own, up to the third running host. About once a second, some host takes a *census* of all records, and publishes their count and the vote of their clocks |
| `reclaimer` | Frees orphans, stores access times, and refills or returns reservations |
| `evictor` | Keeps cache trees within their budgets |
| `partitions` | Visits one member of a partitioned pool every second, so that an idle host follows restarts and new replicas. At each tick it also exchanges the pool time with the next partition, and clears hazard slots outside the host's home |

### Host failure

**R10. A timeout never frees memory that a host may still store into.**

| state | evidence | what others may do |
|---|---|---|
| expired | its heartbeat has not changed for the lease | ignore its hazard slots, break its file locks |
| fenced | a remote host's process is gone, the operator says so, its heartbeat is 10 leases old, or it is expired and a joining host finds no other record | have the server close its connections |
| dead | a mapped host's state file can be locked on the same machine and boot, the operator states that it is powered off, or the server has closed its connections | take over its record |

A heartbeat holds the pool time, so a host that has just joined knows its age. Whoever ends a gap in the clock word first stores the *resume time*, and no age counts from before that.
An outage therefore expires nobody.

In a partitioned pool, a host's record and heartbeat are in its *home partition*. Every other partition has a copy of the record, which decides about the hazard slots and locks there.
Anybody may update the copies. A host that returns from expiry makes all of them live before it protects its open files again, and all are fenced before the servers close its connections.

Recovery is joining and leaving. The recoverer becomes the next owner of the dead record, resolves its
workers' transactions, returns their reservations and frees the record. A recoverer that pauses or dies
is just another paused or dead host.

**R11. A batch is never sent twice.** After a broken connection, the host has the server close it, loads
its own host record, and reads the outcome from its status word. If the pool is another one, or has lost a
batch that the host saw, the host stops for good. A call that times out or is killed meanwhile *abandons* its write. Before
its next batch, the host has that connection closed and recovers the worker, as it would a dead host's. See [memory-server.md](../../docs/operations/memory-server.md).
