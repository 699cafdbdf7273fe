# Sharing and updating directory snapshots

## Problem

Each handle copied the whole directory at its first `readdir`. Go's `os.RemoveAll` reads 1,024 names, removes them and
reopens the directory, so it was quadratic.

## Options

A listing that has returned some entries cannot restart. If its reader then pauses while every entry is renamed, the rest of
the snapshot must be somewhere: in the pool, or already in the reader's memory.

| option | verdict |
|---|---|
| scan on demand at a fixed cut, and keep removed records in the pool | its first `readdir` is O(1), but a paused host either holds the space for ever or gets an error |
| the same, with a background thread that finishes the scan | moves the problem from a paused program to a paused daemon |
| scan on demand at the current state, and let a rename keep its listing slot | POSIX allows it, but it is no snapshot: a replacing rename shows both names if the source's slot comes first |
| **one complete snapshot per host and directory, advanced by differences** | chosen, and the only one built |

| to find the differences | verdict |
|---|---|
| a log of the host's own changes | useless when another host changes the directory too |
| a version in every index page | each change would list its page's ancestors, and hosts would conflict there |
| births in the rings too | three more words in every create |
| **compare the stamps of all slots** | chosen as the general case: 17 bytes per entry, and no record |
| **deaths from the rings** | chosen as the fast case. A version advances by births + deaths and the record count by births − deaths, so two cuts give the number of deaths to find |

Entries are packed into immutable chunks of up to 256, ordered by listing slot. A new snapshot copies the chunk pointers and
the changed chunks. A `readdir` offset stays an index: slot numbers would exceed 2³¹ on the largest pools, and 32-bit programs would get EOVERFLOW.

## Results

Through a mount, "before" is e0917c4, so those rows include other changes. The machine was shared, at a load average of 15 or more.

| | before | after | from |
|---|---|---|---|
| 200 handles on 20,000 entries | 474 MiB, 1.3 s | 1.7 MiB, 0.04 s | sharing |
| the same, with a removal before each open | 463 MiB, 1.3 s | 3.5 MiB, 0.05 s | chunks |
| first listing of 100,000 entries, 4 ms round trip | 291 ms | 132 to 170 ms | validating whole pages, not slots; no ring drain at each step |
| the same again | 300 ms | 4.2 to 4.6 ms | sharing |
| again after 100 renames | 279 ms | 56 to 59 ms | differences |
| `os.RemoveAll`, 100,000 entries, mapped, three runs | 4.5 to 5.5 s | 3.5 to 4.2 s | differences |
| `rm -rf` in the same runs | 3.2 to 4.4 s | 3.5 to 4.4 s | |
| `os.RemoveAll`, a million entries, one run | 161 s | 36 s | differences |

The first listing on loopback did not gain: 28 to 41 ms before, 33 to 52 ms after.

## What remains

The listing is now a small part of most programs in `bench/listings.sh`. For a directory of five files over TCP, `find` made
3 lookups, 3 attribute requests, one OPENDIR and one RELEASEDIR, and took 18 round trips (25 before). `ls -lR` made 38 lookups.
Those requests, and the pool lock that lets `flock` on a directory exclude other hosts, cost more than the entries.

## Shards and listings in full

The manual had these details at 3dff1cef, and now has a summary.

### Directories

A directory's names are in the overlay table, and the rest of its state is divided into *shards*. A shard is one cache line: a version, a time,
an entry count, and the root of a tree of *listing pages* whose leaves refer to name records. A host shares an existing shard until it meets a
conflict, and then adds its own. If many hosts lose at once, a few of them add shards for the others. Hosts in a hot directory share no word, and a cold directory has one shard. A remote commit occupies
its shard for a round trip, so a remote host adds up to eight for its concurrent commits.

**R6. Every change of a directory's entries writes one shard, and removing a directory writes them all.**
`chmod`, `chown` and `utimens` would starve if they wrote all shards at once. They set the flag `kInvalidating`
in the inode instead. Nobody uses a flagged inode before a second transaction has *invalidated* every shard, by writing it, and cleared
the flag. Only the finitely many operations already in flight can delay that.

### Listings

A listing is a snapshot, and no writer waits for it. It is complete in the host's memory before the first entry
is returned, so a slow or paused reader needs nothing from the pool.

The *snapshot version* is the version and the record count of every shard at one instant. Each insertion and each removal of a name record adds 1 to
a shard's version. A record stores its *insert version*. A removed record stays in its worker's fixed-size *removal log*, with its *remove version*.
A listing takes the records in the pages that were inserted by the snapshot version, and adds those from the logs that were removed after
it. **It is complete when it has as many records as the snapshot version counts**, whatever else the logs have dropped.

For example, a directory with one shard holds `a`, inserted at version 3, and `b`, inserted at 7:

| step | the listing host | another host | found |
|---|---|---|---|
| 1 | loads the shard twice, with equal results: version 10, 2 records | | |
| 2 | copies `a` from the first slot, and keeps it, since 3 ≤ 10 | | `a` |
| 3 | | renames `b` to `c` at version 11. `c` takes the slot, and `b` goes to the removal log | |
| 4 | copies `c` from the second slot, and skips it, since 11 > 10 | | `a` |
| 5 | has 1 of 2 records, so it reads the logs. It keeps `b`, since 7 ≤ 10 < 11 | | `a`, `b` |

The result is the directory at step 1. A plain scan could show both names of a renamed file, or neither, if the new name lands in another slot.

If a record is in neither the pages nor the logs, the listing loads a new snapshot version and keeps what it has found. In a small directory, the first attempt does so without reading the logs.
The third attempt stores a *retention request*. Until its deadline, a writer that removes a record of that directory also adds a copy to
its *overflow tree*, which has no fixed size. So that attempt ends however fast the directory changes. If the pool
has no free record or page, the fifth attempt publishes a priority request for every word instead. The copies are freed after the deadline, or before any operation reports ENOSPC.

A host keeps its latest snapshot of a directory while a handle has it, and for 10 s longer. The next listing
shares its unchanged parts, and finds the changes in one of three ways:

| since the previous snapshot version | the listing loads |
|---|---|
| no shard version has changed | nothing more |
| the removal logs have every removal; the versions and counts give their number | those records, and for new names the index pages and the leaves that were not full |
| otherwise | all pages, and the records of the slots whose transaction ID has changed |
