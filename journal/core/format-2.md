# Format 2, and the upgrade to it

## Problem

Inode numbers start at 2⁶², where doubles are 1,024 apart. Through two mounts of bc2c8dd, 108 files had 10
distinct `st_ino` values as doubles, so a program in JavaScript takes different files for hard links. A 32-bit
`stat` fails. The fix changes a record, format 1 is released, and more features will need bytes. So the format
was designed once for all of them, with two constraints: no region moves, because a pool of 512 GB has no room
for a second copy of anything, and inode records do not grow, because a full pool could not take that.

## Serial numbers

| option | verdict |
|---|---|
| A counter in the pool | Not built. It is a hot word or a batch per worker, and at 4,000 creations a second it passes 2³² in 12 days, after which it needs a map of the numbers in use. |
| A 32-bit hash of the inode number | Not built. At 36 million files, about 150,000 pairs collide. |
| The index of the table slot | Not built. It is stable too, but a base inode has none, and it is chosen later in the transaction than the line. |
| 2³⁰ + the index of the line | Chosen. The allocator already makes it unique, the inode record already holds it, and it is below 2³⁰ + 2²⁹. |

A base inode keeps its own number, also after its copy-up. The 64-bit number stays the key, so reuse of a serial
number cannot confuse a handle. A conditional unlink through a mount now compares the serial number and three times.

`d_ino` must equal `st_ino`. Loading each inode would add a bucket and a record to every entry of a listing, and
the inode may be gone before a snapshot is complete. So the name record holds the serial number, and its header
grows from 32 to 40 bytes: a name of 153 to 160 bytes now takes a data block. Only `..` needs an inode load.

## Where later features go

Nothing below is implemented. Each reserved byte is zero in format 1, and zero means "absent". A feature that an
older program would violate sets a feature bit, and a program refuses a pool with a bit that it does not know.
A new kind of table record has its owner at offset 0, its kind at 8, its checksum at 12 and its name at 32.

| need | bytes | why nothing moves or is rewritten |
|---|---|---|
| Cache trees | A 16-bit tree index in the upper half of the inode's mode, and flag 64 on the tree's root | New inodes inherit the index, so no operation walks the ancestors. Creating a tree over existing files is ordinary transactions on those files. |
| Budgets | A table record of kind 5 per tree: its root, budget and permission policy. Global word 6 changes with the set of trees | It is a new record. Eviction samples table slots: a name gives the parent and the inode, and the inode gives the tree and the last use. |
| Per-tree counters | Lines of the line heap, one per host, in a lane table that the tree's record refers to. Worker word 2 can hold a tree index (16 bits) and a pending difference; word 3 went to the retention tree of `listing-progress.md` | As for a directory, only the sum has a meaning, so there is no hot word. Hits and misses are counted in each process. |
| Immutable files | Flag 64 of a regular file | A rename into a tree sets it. |
| Striping over N servers | Server count, stripe size and member index in the superblock's reserved bytes, with a feature bit | Extents keep logical offsets, which the pool layer maps to servers. Only `mkfs` makes a striped pool, so an existing one has N = 1. |
| Images added live | A record of kind 6 per image: an image index that is never reused, its first serial number, and an unnamed inode that holds its bytes. Global word 7 changes with the set of images | The bytes are data blocks, and a killed `add` leaves an orphan. Its inodes are numbered `{image index: 32, inode: 30}`, below 2⁶²; the first image has index 0. Serial numbers from 2³⁰ + 2²⁹ to 2³² are free for them. |
| Files shared between images | A record of kind 7, named by the hash of the content, which refers to an unnamed inode | That inode's link count counts the images, so each block still has one owner (R7). |
| Removing the first image | Global word 8: in use, draining or free | Its region becomes data units numbered after the heap's, with their bitmap at the start of the region. Copied-up files that point into it are first rewritten, by ordinary writes. A reader validates the word after its copy (R3). |
| Publisher | The `parent` field of anything but a directory: the user (4 bytes) and a hash of the host name (4), which a record of kind 8 resolves | 0 is "unknown". |
| Birth time | The `device` field of anything but a device | 0 is "unknown". |
| Extended attributes | Inode flag 128, and records of kind 4 whose one-byte names count up, as for locks | An inode without the flag costs no lookup. |
| `O_TMPFILE` | Flag 4 of a regular file: an orphan that may be linked | That flag has a meaning only in a directory. |
| Reboot proof | The last 64 bytes of a host's 512, taken from its description: a hardware identity and a boot ID | A host writes them when it joins, and the upgrade leaves no host. |
| Record checksums | Inode 44 to 47, name 36 to 39, locks 12 to 15. An extent node or a lane table has no header, so its checksum goes where it is referred to: the parent extent's count, or 23 bits of the lane table word | No record changes its size or its unit. |
| Data checksums | 4 bytes per 4 KiB of the pool, in data blocks. A directory of those blocks has its root in the superblock's reserved bytes | The table is indexed by offset, so it covers the base image too. Whoever owns a block owns its entry (R1). An extent has too few spare bits, and its checksum would make a small read copy all of it. |

**What `upgrade` will still have to compute** is the checksums, and nothing else. With no host running it can
store each record's checksum in place, children before parents, which is idempotent. For data it must take 0.1% of
the pool from the data heap, and read every block in use. The space check below then counts those blocks too. The
feature bit is set last. Until format 2 is released, that is one more step before `complete_upgrade`.

## The upgrade

| option | verdict |
|---|---|
| Read both kinds of name records for ever | Not built. Every listing would keep a slow path, which only old pools would test. |
| Rewrite records in place, with a redo log | Not built. It needs no allocation, but is a second commit protocol, and long names must move anyway. |
| A dry run on a private mapping, to find every reason to refuse | Not built. It takes as much memory as the records, and a DAX device has no private mappings. |
| One ordinary transaction per name | Chosen. A kill leaves a dead host, which is already handled and simulated. |

The steps are: check the hosts, run `fsck` on converted copies of the records, count the names that grow, switch the
version, check that no host record has changed, commit, recover every host, rewrite the names, and clear the state.
Old and new records differ in the upper half of the kind byte, which is not hashed, so a name keeps its slots.
Recovery empties the retire rings. Orphans, locks, excess blocks and restamping directories have the same bytes in
both formats, and are left to the first mount. A name that stays in its heap uses the emergency reserve, so a full
data heap, record heap or table is no obstacle.

Wrong guesses on the way:

- **"The geometry can stay where it is."** A format 1 host that reconnects to a server compares only the hash seed,
  and then joins again. After `--fence-hosts`, it would have written old records into the new pool. The geometry
  therefore moved, and the upgrade clears the old copy. Such a host of bc2c8dd now fails with "the server now has
  another pool", and the pool stays consistent.
- **"One flag is enough."** A refusal after the switch must restore version 1. With plain stores, a second upgrade on
  another machine could do that after the first had cleared the old geometry. There are now two states, changed by CAS.
- **"The checksum may always skip the old fields."** The test that flips every bit of the superblock failed.

One window remains, since a released program cannot be changed. A format 1 mount on another machine of a DAX device
may read the superblock before the switch, and claim its host record later. It has no record in between, so nothing
can see it. The upgrade does not complete while such a host has a record, which leaves only one that is paused at that
point for the whole upgrade. On one machine, the lock on the pool excludes it.

## Evidence

- A second run completes the upgrade after each of the 3,207 stores and half-done writes in six frozen pools, and
  the result matches the manifest that bc2c8dd wrote. `format-2-fixtures.patch`, applied to bc2c8dd, wrote the pools
  other than `version1.pool.gz`.
- Three mounts of bc2c8dd were killed under `poolfs bench`, once mapped and once with their server. The upgrade refused
  while one was running or stopped. Afterwards a copied tree had the same names, attributes and contents.

Empty files in 256 directories, in a pool file on tmpfs, three runs each, on 32 cores at a load average of 50 to 80:

| files | name length | `upgrade` | `fsck` alone, one run |
|---|---|---|---|
| 100,000 | 64 | 0.42, 0.49, 0.37 s | 0.15 s |
| 1 million | 64 | 4.6, 4.5, 5.4 s | 2.0 s |
| 10 million | 64 | 68, 67, 64 s | 21 s |
| 100,000 | 156 | 0.85, 0.76, 0.82 s | 0.28 s |
| 1 million | 156 | 9.7, 9.6, 8.9 s | 2.4 s |

Ten times the files take 11 to 15 times as long. The check sorts, and every other step is a scan of the table.

## Cost for the main job

A name record is 8 bytes longer within the same unit, and a listing loads its directory's parent. In ten alternating
pairs of `poolfs bench` (4 mapped mounts, 4 s, load average 26 to 50), the operations per second were 0.97, 0.94, 0.96,
0.97 times those of bc2c8dd when that ran first, and 1.03, 0.95, 0.99, 1.02, 1.04, 1.13 times when it ran second.
The median is 0.98, and the noise is larger than the difference.

## Every refusal of the upgrade

The manual had these details at 3dff1cef, and now has a summary.

From version 1.3.0 on, hosts and servers are [upgraded one at a time](../../docs/operations/upgrades.md). To upgrade an earlier version, unmount every host, stop the servers,
install the new binary, and start them again. The [changelog](../../CHANGELOG.md) has each release's further steps. A striped pool [must be converted](../../docs/operations/upgrades.md#converting-a-striped-pool).

Every command refuses a pool of an earlier [format](../../docs/internals/format.md). Unmount it on every host, stop its memory
server, and convert it in place, on a machine that has the file or the device:

```sh
poolfs upgrade /dev/dax0.0 --fence-hosts
```

It checks the pool like `fsck`, and then rewrites each name: about 5 s per million files. Contents and
attributes stay as they are, but `st_ino` changes for files outside the base image. There is no way back.
If it is interrupted, run it again; until then neither release mounts the pool.

| it refuses, and leaves the pool as it was | what to do |
|---|---|
| while a process on this machine uses the pool, or a host sends heartbeats | Unmount or stop it. |
| while a host has not left the pool, unless it was a mapped process on this machine that is gone | Make sure that the host and the server are gone, and add `--fence-hosts`. A mapped host that resumes corrupts the pool. |
| a DAX device, since a mount that is starting on another machine is undetectable | Make sure that no machine has a poolfs process for the device, and add `--fence-hosts`. |
| if it lacks a data block for each name of 153 to 160 bytes, and one more | Mount it with the previous release, and remove files. Nothing else needs space. |
| if the pool is damaged | Copy out what you need with the previous release. |

`upgrade` also adds checksums to a base image from version 1.1 or earlier, or says why it could not. They take 0.1% of the image's size from the data heap, and cover the content as it is then.
For a partitioned or replicated pool, or one in use, run `poolfs upgrade --base-checksums POOL` with the location that a mount uses. Mounts that start afterwards verify their reads.

## Structures that a reader can skip

These are part of format 2, and changing them follows the same rules. No file's name, attributes or content depends on them, except in a striped pool.

### Creation options

The superblock's 168 bytes from offset 272 hold the values of `--size`, `--base`, `--seal`, `--lease`, `--no-checksums`, `--max-hosts`, `--max-entries`, `--records`, `--word-lines` and `--listing-pages`, as NUL-terminated texts.

### Extended records

Feature bit 8 permits the records that version 1.0 would misread or leak: extended attributes, and inodes with an origin.
Bit 32 excludes version 1.1, which ignores path guards and the state of a file. Bit 512 excludes version 1.2, which ignores [mount marks](../../docs/internals/format.md#lock-record).
`mkfs` sets all three. In an older pool the first host to join does, only on member 0: it swaps the word with the feature bits, and then the one with the checksum.
So the checksum of the superblock without the bits that it adds is valid too.

### Striped pools

Earlier releases created these, and only [`export --striped`](../../docs/operations/upgrades.md#converting-a-striped-pool) reads them. The data heap is the last region.
The [label](../../docs/internals/format.md#partitions) has the data heap's offset and size, the stripe size, the member count *N* and the first data member *F*, which is 1 with the feature bit 4, and otherwise 0.

With *D* = *N* − *F*, stripe *s* of the data heap is stripe ⌊*s* / *D*⌋ of member *F* + *s* mod *D*. A member's file has, in order:

| part | size in bytes |
|---|---|
| member 0: everything before the data heap. Others: the superblock's page | |
| stripes | the data heap's size / *D*, rounded up to the stripe size; none in a member below *F* |
| unused words, and the trailer as the last | 16 × (stripes + 1), rounded up to 4,096 |

### Global words of a partitioned pool

| global word | value |
|---|---|
| 9 of partition 0 | the ASCII text `unformat` until `serve --machines` has formatted the pool |
| 32 to 47 of each partition | 0, or the hash of a name of which a host is creating a distributed directory. It is swapped without a descriptor, and only saves the work of other hosts |
| 63 of each partition | `{run ID / 2: 63, is verified: 1}` with the tag 0: the latest run of the member's server that a host has begun to compare with the other members' high-water marks. After a refusal, the run ID is inverted |

### Hosts and global words

| structure | content |
|---|---|
| host area | the incarnation that wrote it (8 bytes), process ID (4), host name (68), description (240), traffic summary (128), block transfer record (32), revocation request (16), transient record (16), then hazard slots, each an inode number or 0. Up to version 1.2, the host name had 116 bytes and the description 320 |
| traffic summary | the low half of the XXH3-64 of the rest, seeded with the incarnation (4 bytes), sequence number (2), tree count (1), member count (1), the host's entry, and 11 entries for the trees and then the members. An entry has a key, requests, bytes and errors per second, and the p99 in µs (2 each). The key is a tree's index, a member's index plus 1, or 0 for the sum of the others. The rest are the upper halves of floats |
| block transfer record | the inode whose reserved blocks a worker holds, or 0 (8 bytes); the first block, the end block, the number of spare blocks and the worker (4 each); the block checksum of those 24 bytes, XOR the hash seed (8) |
| transient record | the low half of the XXH3-64 of the rest, seeded with the incarnation (4 bytes); the [transient units](../cache/transient-space.md) of the record, data, line and page heaps, and the blocks of uploads among them, as the upper halves of floats (2 each); zero (2). All zero up to version 1.3 |
| revocation request | only in the area of host 0, and swapped without a descriptor: `{high bits of the XXH3-64 of a token's name: 56, state: 8}`, then the pool time of the request (8 bytes). The states are none, pending, revoked and unknown token, from 0 |
| heartbeat | `{pool time / 256: 56, beat count: 8}`, or 0 while the host joins; then its wall time (8 bytes) |
| global words 1 and 2 | the pool time at which a host last loaded the free space for eviction, and the complement of `{files: 32, blocks: 32}`, which then limits every cache tree with a budget. Both are swapped without a descriptor |
| global word 3 | the census word: `{resume time / 2²⁶: 37, excess of the pool time in ns / 2¹⁴: 15, live hosts: 12}`, swapped without a descriptor. The highest excess means that the pool time must step |
| global word 4 | `{pool time / 256: 56, generation: 8}`, raised under the same transaction ID within a generation; 0 until a host joins. See [Time](../../docs/operations/time.md) |
| global word 5 | retention request: `{deadline in pool time / 2²⁰: 43, directory mask: 21}`, swapped without a descriptor. A directory has the bit (high 32 bits of inode × 0x9e3779b97f4a7c15) mod 21 |
| global word 6 | the number of cache tree indices that were tried, in a cycle from 1; creating or removing a tree changes its transaction ID |
| global word 10 | the pin word: each unpin increments it, from any initial value. A pin and a joining mount invalidate it |
| global word 11 | the repair word: each step of `fsck --repair` that relies on an earlier pass increments it |
| global words 12 to 15 | priority requests: `{log2 of the timeout in ns: 7, three hashes of addresses: 19 each}`, without a hash for every address, swapped without a descriptor |
| host word 0 | `{incarnation: 60, is_remote: 1, state: 3}`; the states are free, live, expired, fenced and dead, from 0. An incarnation is a multiple of 8, except in versions up to 1.2. No host sets feature bit 32 or 512 beside one of those. If bit 3 is set, the host's highest level is 0, and otherwise bits 4 to 11 hold it |
| host word 1 | the number of hazard slots that may be in use |

### Hints and overflow trees

If the record has at most 176 bytes, bytes 188 to 191 of its unit may hold the index of the inode's table slot. They are only a hint.

A worker's overflow tree consists of the same pages. Its root has the worker as its parent, and parent slot 1. A leaf slot
is 2⁶¹ plus a record, which holds a remove version and a deadline (8 bytes each), and then a copy of a removed name record.

### Reserved bytes

These are zero. Giving one a meaning that an older program would violate takes a feature bit, and no new version.

| bytes | reserved for |
|---|---|
| superblock, 456 to 503 | the parameters of features |
| the last 16 bytes before a host's hazard slots | further facts about the host |
| record kinds 8 to 15 | shared content, host names |

### Freezing a version

| To freeze a new version | Run |
|---|---|
| Every structure, from the library | `cmake --build --preset release --target format_fixture` |
| What a released binary writes through its mounts | `sudo tests/format/write-mounted-fixture BINARY NAME`, also with `--servers 5` |
| The same for `serve --machines`, with stale replicas | `sudo tests/format/write-ring-fixture BINARY NAME 3` |
| A stopped `serve --peer` pair | `sudo tests/format/write-pair-fixture BINARY NAME` |
| A striped pool with a nested seal, and a hard link to a sealed file | `sudo tests/format/write-nested-seal-fixture BINARY` |
